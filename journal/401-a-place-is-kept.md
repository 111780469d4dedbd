# 401. A place is kept

**How it showed.** An origin was killed and was back in a second. Two or three of its three viewers on HTTP then played nothing, and six from the queue got in.
A takeover left 3 of 12 on a full edge without a picture for 16 s or more. A short cut, or a step down, could cost a viewer its lease in the same way.

**The cause.** A lease lived only in one origin's memory, and only until it ran out. After that its holder was a newcomer like any other.

| Option | Against |
|---|---|
| Believe those who say that they have fetched before | Anyone can say so, and it gives no order |
| Write leases to the log, and send them to the standby | Two more ways to fail, and a new disk has neither |
| **The viewer keeps the proof** | About 40 bytes more in each request and grant |

**The fix.** Each grant of the whole stream to a viewer with no other path comes with a *place*: its seniority and its terms, under a tag that only the two origins can make.
A request that shows a place which is still kept counts as a renewal.

- When a lease runs out, its room is kept for 25 s. When it is given back, as in a change of rendition, for 3 s.
- A place also says how much all places came to. A new run keeps that much free for 25 s, so those who come back last still find room, and an edge with room to spare stays open.
  Until some have had time to show theirs, which is 4 s, it lets in nobody new.
- Those who come back get the rate that they had, so all fit whatever the new run makes of its first seconds.

**The cost.** The room of a viewer that crashes lies idle for 25 s longer. Quick starts are refused for 4 s after a restart or a takeover.

**What is left.** A new run cannot tell a place of the last run from an older one. So someone who has saved places can jump the queue in a run's first 25 s, within its prefix's share. [Entry 524](524-places-have-dates.md) fixes that.

**Tests.** `edge/tests/places.rs`, and `a_restart_gives_no_lease_to_the_queue` and `nor_does_a_short_cut` in `simulated`.
With real programs: `swarm/restart_gives_leases_to_the_queue.py` and `promises/takeover_drops_edge_viewers.py`. In the second, the longest standstill of the 12 is now 2.8 s (one run).
