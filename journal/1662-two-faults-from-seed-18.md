# 1662. Two faults from the check on seed 18

## A backup encoder repeated video

In `three_matches` a main encoder fell silent about 0.3 s after a keyframe. The judge then found pictures that did not follow in the input, and lost its place for good, though the servers' logs show viewers playing on.

An encoder in reserve could begin at a keyframe up to 300 ms before the last that had gone on air. That is needed when a main encoder takes over from a backup that still delivers, since the backup is always a little ahead.
But it applied to a silent or lost encoder too, so the backup sent those 0.3 s again. The manual says "its first keyframe after the break", and now that is so. Such a break costs a keyframe interval, as any other does.

**Left.** The return from a backup still overlaps. To avoid that, the backup would have to stop before the main's next keyframe is known, which would cut up to a keyframe interval from the recording.

## A listed segment died with its origin

In `televisions` the origin was killed while the standby had its last segment's name and not its video, a case that [1421](1421-one-playlist-through-a-takeover.md) had left. We know that from the code and the timing, since the record has no requests.
The check's players insist on each segment. They waited 29 s, until it had left the playlist, and then fetched all that was listed. That took the edge to 126% of its budget.

| Option | Verdict |
|---|---|
| The standby lists a piece only once it has the video | It could give a number that players have seen to other video |
| The origin lists a piece only once the standby has it | Every player would wait for the standby, all the time |
| `EXT-X-GAP` | Older televisions do not know it |
| **The playlist begins after a lost segment, once three follow it** | A player waits for three segments, and has only those to catch up on |

**Left.** Such a player learns of the break only from `EXT-X-DISCONTINUITY-SEQUENCE`. With `--rewind` nothing is dropped, since that would cut off the whole window.
