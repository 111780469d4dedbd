# 6150. GStreamer showed part of a segment twice

**The problem.** Once, on a ladder behind our nginx, GStreamer went back from 14.37 to 14.00 s ([5900](5900-the-checks-of-0-7-0.md)). No log of it was kept, and the guess was a change of quality.

## What makes it step back

GStreamer 1.22 played our ladder of three, and as a control ffmpeg's own ladder of the same feed, each behind an nginx that kept playlists for 1 s. Every picture showed its number.
A proxy slowed segments in turns of 3.1 s, which forced 7 to 12 changes of quality in each run of 30 s, and added one disturbance. These are single runs, on loopback.

| Disturbance | Ours | ffmpeg's |
|---|---|---|
| None, in seven players with 109 changes between them. Four had no cache. | Nothing | Nothing, in 54 |
| **Every seventh segment is cut off halfway** | **Back by 0.24 and 0.36 s** | **Back by 0.36, 0.32 and 0.36 s** |
| It hangs halfway for 3.5 s | 1 s skipped | Nothing |
| It gets a 503 | Nothing | Nothing |
| The player is paused for 2 s | 1 s skipped, twice | Nothing |
| The lower renditions' playlists are 2 s old | 1 s skipped, three times | Nothing |
| Each lower rendition's dates are 2 ms earlier | 1 s skipped, twice | 1 s skipped |
| They are 2 or 40 ms later | Nothing | Nothing |

So the guess was wrong. Only a broken download gives that step: GStreamer decodes what has come, asks again, and plays the segment from its keyframe. We cannot prove that the first sighting was one.
But our nginx does break downloads. It passes a segment on as it comes, and drops an origin that is silent for 1 s, as one on a starved machine can be. One run of `televisions` did so at its takeover.

## Our nginx fills its cache first

| Option | Judgement |
|---|---|
| A longer timeout | It would not help at a death, and would slow every takeover. |
| Large buffers, or `postpone_output` | Not tried. nginx sends what it holds when an upstream fails. |
| **A subrequest fetches the whole segment, and the player is then served from the cache** | Chosen. If the origin fails midway, the player's connection closes with no byte sent, and it asks again. |

With the origin cut off in a segment of 50 pictures, a player that asked again was given 72, and is now given 50. It costs one more look in the cache for each request, and the first player waits for the whole segment, as the others did.
The edge's log now calls every segment a `HIT`. nginx 1.22 held one origin's `no-store` on a 404 against the other's answer, so that 404 now has none.

**What is left** is a download that breaks between the player and its server, or at another cache, or on the low-latency playlist. The control shows that no playlist prevents the first.

We first took all of that for the player's. A second reading found that the older `playbin` asks for the rest by `Range`, and stepped back in none of 16 cuts through a proxy that honoured it, against 12 with our 200.
Our nginx and the origin now honour it, and against the origin it stepped back in none of 8 cuts. `playbin3`, which the table used, sends no `Range`, and the second reader agreed that no server can help it. That is now one of [the limits](../docs/limits.md#the-player).

## The skips were ours

Numbers, durations and keyframes lined up across renditions. Dates did not: each rendition was dated by its own first keyframe's arrival, and they were 1 to 3 ms apart in some runs.
GStreamer takes the first segment that is dated no earlier than the one it wants, and so passed over one. A keyframe now takes the date that another rendition has given it.
The rows for a hang, a pause and old playlists were run again, with 27 changes of quality, and skipped nothing.

## A newcomer's 502

The error log of `televisions` showed connections to a live origin timing out, since the link loses packets and a lost SYN takes the whole second. With the other origin dead, a join then had no answer.
That run did not show the 502 itself. Losing two connections on purpose did. A join is now tried once more, and then refused as `busy`.

**Tests.** `hls/player_gets_part_of_a_segment.py`, `hls/newcomer_gets_502.py`, `renditions_that_arrive_a_moment_apart_have_the_same_dates`.
