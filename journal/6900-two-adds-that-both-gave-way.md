# 6900. Two requests to add one match, which both gave way

**Found by** CI, where `of_two_requests_that_race_to_add_one_name_only_one_does` got two 503s, and by the outside check of 0.7.0, serve 4.

**How it showed.** One PUT sent to both servers hung for 20 s, and both refused it. On 0.7.0, with 40 ms between the servers, three races of three were refused or took 13 s.

**Cause.** A server announces a name and then asks the other. The standby gave way for 50 ms, but announced the name again before it asked. Both loops had one period, so once a call took long enough to cross the other's, each kept seeing the other.

**What made it show on loopback.** Both servers of 0.7.0 were raced for 100 s under each fault, on two busy cores.

| Fault | Races | Both refused | Slowest, s |
|---|---|---|---|
| None | 515 | 0 | 0.6 |
| Each sync takes 100 ms | 54 | 0 | 2.3 |
| Both are stopped for 5 to 40 ms at a time | 168 | 0 | 1.0 |
| Both are stopped for 100 to 300 ms at a time | 29 | 0 | 5.3 |
| **Each sync, rename and unlink takes 30 ms** | 5 | **5** | 20.2 |
| The same, with the fix | 45 | 0 | 1.5 |

Each call between the servers unlinks the survivor's copy, so a slow file system lengthens every call, as distance does. Stalls alone did not do it.

**Fix.** The standby withdraws, and asks without announcing until the first server has finished. Only then does it announce and ask again. This is the usual one-bit lock for two processes, and is now `serve/reservations.rs`. The same races take 0.5 s.

**Tests.** `servers_whose_calls_always_cross_settle_a_name_in_three_calls` forces the crossing with no clock, and its neighbour has the other outcome. `serve/adding_at_both_servers_hangs_and_fails.py` shows it on real processes.

**Cost.** One more call for a standby that gave way to a request which then failed.
