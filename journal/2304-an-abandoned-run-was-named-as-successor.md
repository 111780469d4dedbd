# 2304. An abandoned run was named as the successor

**Found by** the outside check of 0.5.0, core 5. After the standby had been cut off for 8 s, it displaced the healthy origin, and every viewer skipped.

**Cause.** It took over unseen, and gave way on its return. But its store still answered a [successor's name](1363-a-lease-outlives-its-run.md) with that run. A viewer on the edge followed it, and showed it to the origin, which stopped.

**Fix.** A run that an origin has given up is nobody's successor, and no lease on it is granted. Its objects stay, for those who hold one.
With only the first of those the script still failed: the standby went on granting leases for 3 s.

**Test.** `a_run_that_the_standby_gave_up_unwatched_is_nobodys_successor`, and `core/cut_off_standbys_dead_run_ousts_the_origin.py`.

**Left.** A request that arrives between the standby's return and its next fresh heartbeat, up to 0.1 s later, is still answered.
