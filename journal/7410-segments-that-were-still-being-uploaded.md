# 7410. Segments that were still being uploaded

**Found by** the outside check of 0.7.0, connectors 2. A site listed a segment 0.8 s before its upload ended. The origin carried the part that it got, and players were given that as the whole, though the CDN had all of it by then.

| Option | Judgement |
|---|---|
| Read the segment more closely | Done for a torn packet of MPEG-TS. Nothing shows it in an encrypted one. |
| Every viewer asks the CDN for every segment's length | Exact, but the CDN then gets as many requests as with no swarm. |
| The origin waits before it sends | Everyone saves less, always. |
| **The origin asks for the length again, while the pacer is still sending** | Chosen. It asks after 0.6 of the segment's duration, and sends no more of one that has changed. |

A viewer then fetches the end from the CDN. That range now always asks for one byte more, so a longer file is noticed and fetched whole. It is no longer taken for another stream's, which made the viewer leave the swarm for good.

**The cost** is one request of two bytes for each segment, from the origin alone.
**It misses** an upload that stands still for all that time, or whose second answer is later than the pacer.

**Tests.** `a_segment_that_grows_after_it_was_fetched_is_never_sent_to_its_end`, `a_segment_that_the_origin_had_only_part_of_is_played_whole_and_is_no_reason_to_leave`, and `connectors/cut_short_segment_reaches_players.py`.
