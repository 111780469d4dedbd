# 3251. A newcomer takes the time from its parents

**Found by** the audit's `ailing`: beside [a starved tracker](2752-a-tracker-that-runs-for-moments.md), newcomers took up to 14 s to start.

**Cause.** Their logs showed ten parents and a whole stream coming in, for 5 s or more before any play. Nothing is played without the origin's time, and the first time came only from the tracker. That must run twice for each answer.

**Fix.** Once a separate tracker has left a request for the time unanswered for a second, a newcomer asks its parents too, as every other viewer does. The origin signs their answers just the same.

**Not done.** The origin also refers a newcomer back to the tracker that it has just left. We kept that, since the tracker's swarm has the room.

**Test.** `a_newcomer_whose_tracker_stalls_once_it_has_given_peers_has_the_time_from_those`.

**Left.** In the next two runs of `ailing`, on an overloaded machine, the waits were 3.5, 4.2 and 20.1 s, and then 14.7, 14.0 and 23.9 s. They had been 11.8, 13.9 and 12.7. The slow ones were queued, or took over 5 s to get any peers.
