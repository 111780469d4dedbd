# 3352. A restart cost a whole segment of HLS

**Found by** the seventh outside check. A restart in the middle of a segment of 6 s left all 150 of its pictures out of the export.

**The cause.** The new run began that segment again, at its own pace. When the next one came with over 2 s still to send, the pacer abandoned it, so that viewers would not fall behind. Neither run logged its end.

**The fix.** An object that has begun is now finished beside those that follow it, in the extra quarter of the rate that catching up already had. `export` takes objects in the order in which they began.
Finishing it first would be simpler, but the swarm would then bring the next few segments too late to play.

**The cost.** After a start, a track with segments of over 2 s runs at 1.25 times its rate for up to four segments.

**Tests.** `a_restart_within_a_long_segment_loses_none_of_it`, `restart_loses_a_segment_of_hls_input.py`.

## What is left

A segment of which no one run logs all is still left out of an export with `--rendition`, and counted. That happens at a takeover, at a stop, and if the playlist moves on while the origin is down.
A standby could send its last two or three segments again, but that would add a quarter to the stream for a minute after each takeover. It is not built.
The plain export has them all, now that [the segments are saved](3640-an-hls-input-is-saved.md).
