# 2352. Old video was billed as nothing, or to another match

Found by the outside check of 0.5.0, hls 10 and screens 2. A replay sent by the origin added 0 bytes to the bill, and so did old video from the edge while a match was idle. Beside a live match, the replay's bytes went to that one.

There were three causes. Bytes sent were added only in seconds that made a generation. A stream's thread did the counting if it had one, and an idle thread counts nothing. And a server's HTTP is shared out among the streams that run, since it is not counted by stream.

Now bytes count in every second. Each stream's `Rewind` counts what it sends, and a running stream takes its share of all old video off its own figure. An idle thread is woken to write its bill. A standby that has served only a replay has a bill too.

We did not take old video out of the socket's own count, which would be simpler, because the cap is divided by that. So the headers of a replay's packets, and what MPEG-TS adds to it, still go to the streams that run, or to none. `hls/bill_leaves_out_old_video.py` now bills 94% of the origin's IP bytes off air and 100% of the edge's, where both were 0.

Test: `old_video_that_the_origin_sends_is_billed_once_and_to_its_own_match`.
