# 648. Keys that outlast a ticket

**How it showed.** The keys of one lease fetched video for 9.6 minutes at 500 kbit/s, and 4.4 at 2 Mbit/s. A modified viewer whose ticket had expired could do that.

**The cause.** A key serves 256 objects, however long they take, and every lease had the next key too.

**The fix, in part.** A lease lacks the next key if the ticket will have run out 10 s before that is expected to be needed. By arithmetic, that halves the longest time.

**What it cost.** If the stream speeds up sharply in a ticket's last minutes, its viewer may have to renew its lease early.

**What is left.** The present key still works to the end of its period. Shorter periods would fix that, but viewers of 0.3 work the period out for themselves, and would be refused by the edge at every change.
To keep the long keys just for them would not do, since a modified viewer can pose as one. We tried a key for every 64 objects, on simulated time, with a viewer that has no peers and counts 256 as 0.3 does.
In 7 minutes at 1 Mbit/s it skipped nothing, but its video stopped 11 times, for 0.7 to 1.3 s each. With the long keys its longest wait was 0.2 s.
To accept the old key for a while would give each object two names, so any viewer could double what the edge fetches from the origin. We judged a few free minutes the lesser harm.
`audit/cases/security/object_keys_outlast_four_minutes.py` still fails. Its stream is free, so it does not show this change.

**Test.** `a_lease_has_no_key_for_a_period_that_begins_after_the_ticket_ends`, in `hostile`.
