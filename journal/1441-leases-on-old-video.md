# 1441. Leases on old video

**The problem.** Old video has no swarm, so each viewer costs its whole bitrate. That must stay within the cap and the edge's budget, and never be why a live viewer waits.

| Design | Judgement |
|---|---|
| One more purpose for the core's leases | It needs a running, active origin and a viewer that has a pass. A replay has neither. And a lease of a rate suits a seek badly, which wants 4 s of video at once |
| No lease: one key for the whole window | Nothing would bound a CDN's bill |
| **A lease is a list of objects, good for 6 s** | The origin knows every byte that it has promised. It costs one request to the origin for each viewer in 6 s |

An object is at most 152 kB, like the smallest live one, so nginx counts it in the same limit, at the priority of what it lends. It has a cache of its own.
The ticket is sealed for each request as it is for a pass, so plain HTTP does not give it away.

**The share.** Old video is granted only while it and live leases together are under half the edge's budget. Live viewers may have all but what was granted in the last 16 s.
A standing reserve for old video would have been simpler, but quick starts are granted by fractions of what live viewers may have, and would have been refused sooner with nobody rewinding.
From the cap it gets half of the room for new live leases, and replies are paced to that. Unpaced, a burst would count in the ledger as joins, which compete with a swarm's growth.

**Our wrong guess** was that a healthy origin has such room. In `make demo` it sent 8 of its 12 Mbit/s, everyone was on time, and every lease was refused, also with twice the cap: a swarm is lent all that it could grow on.
So old video may also have up to 40% of the strangers' budget, which by the ledger holds nothing that those watching rely on, and 10% while anyone is queued. That can slow the letting in of newcomers.

**What failed.** A heavy network at first left room only in the token bucket. Its first burst and its steady rate together filled the ten-second window, and after 30 s a newcomer got nothing. It now leaves room in both.

## A third at once

Five browsers seek together, four times in 40 s, each to video that no cache has. Ten apps stay live, two of them on the edge alone. The stream is 0.9 Mbit/s. One run each, and only the last with that share of the strangers' budget:

| Cap; budget, in Mbit/s | Live generations skipped | Peak of the cap; of the budget | Frames that seekers showed |
|---|---|---|---|
| 20; 60 | 0 of 1,754 | 91%; 12% | 42 to 69% |
| 60; 24 | 0 of 1,742 | 41%; 30% | 28 to 55% |
| 14; 30, with uplinks of 1.4 and not 3 | 0 of 1,769 | 90%; 18% | 31 to 44% |

**The price is plain in the second row:** viewers wait with 70% of the budget idle. Half is kept for live viewers who may come, and of the rest only 10/16 can be used, since all of a lease might be fetched at its last moment.
To give each object a time of its own would win back part of that. Separate trackers do not grant these leases, so the origin's work grows with those who watch from the log.
