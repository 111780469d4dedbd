# 264. Every queue is warned of

**How it showed.** With a ladder, 12 of 16 viewers were queued and there was no warning. With no peers, 13 of 16 waited for a lease while `queued_viewers` was 0.

**The cause.** The warning compared sums over all renditions, though only the lowest has a queue. And only a request to join the swarm tells of a wait.

**The fix.** The rendition with the longest queue is judged by itself. The origin also notes each viewer that it refuses a lease, until that one gets one or stops asking, and those raise `supply_short` too.
A viewer with no UDP can be in both queues, so `queued_viewers` is the larger of the two and not their sum.

**What it cost.** A table of at most 65,536 addresses. One who leaves after a long wait is counted for up to 45 s more.

**Tests.** `a_queue_is_announced_though_upload_is_spare_elsewhere`, `those_who_wait_for_a_lease_are_counted_and_warned_of`, and `audit/cases/operations/queue_raises_no_supply_warning.py`.
