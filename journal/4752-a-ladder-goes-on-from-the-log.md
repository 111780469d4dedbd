# 4752. A ladder goes on from the log

**The problem.** A standby goes on from the log only if its own feed has the same bytes, and no two ladders do. So a takeover under `--ladder` skipped to the standby's next keyframe, and lost 9 to 26 pictures.

**The design.** The two ladders are lined up by their input. The standby's own pictures, from the first that the log lacks to its next keyframe, are then encoded again, with the same parameter sets. Its sound is only cut.

| Choice | Why |
|---|---|
| Each keyframe of a ladder has a *mark*: the hash of one of the input's keyframes, and its time | One shared mark gives the offset of the two clocks. The log's last picture then needs no name of its own. |
| The mark is a `free` box in the chunk, and not a field of the manifest | It is signed all the same, and cannot be parted from the timestamps that it is about. The core knows nothing of it, and players pass over it. |
| Of the keyframes in 1.9 s, the one with the least hash | Two ladders have their own keyframes at different times, and would otherwise name different ones of a short group for ever. |
| A hash that recurs shows nothing | A slate would fit any offset. Such a takeover skips to a keyframe, as before. |
| The driver offers to go on from named generations | The origin takes over only if its log still ends there, so the two cannot disagree about the first missing picture. |
| What is there is encoded at once, and the rest every 0.3 s | To wait for our keyframe would add up to a second. |
| The first part is not marked as a keyframe | Each rung's log ends at another picture, and a viewer that changed rung there could get some twice. It must be marked if the log ends within a chunk, or the clocks differ. |

| Not built | Why |
|---|---|
| Starting the standby's ffmpeg again at the missing picture | It probes for a second and restarts the sound. All rungs would also have to begin at one picture. |
| Encoding the missing pictures from the input | It would spare under a second of pictures a second encoding, but needs the input's codec, and all of its group. |

## Measured

Real programs on one overloaded machine, with two rungs of up to 180 lines and one app. A still is the longest wait between two of its writes, less the standby's lag.

| Fault | Pictures lost before, one run | Now, two runs | Longest still, s |
|---|---|---|---|
| The origin is killed | 9 | 0, 0 | 0.36, 0.37 |
| It is paused for 3 s | 26 | 0, 0 | 0.45, 0.37 |
| It is killed, and the standby's feed is 2 s later | 25 | 0, 0 | Under the lag |
| It is killed, and the standby's timestamps are 100 s later | 17 | 0, 0 | 0.37, 0.37 |
| It is cut off both ways | | 0 | 0.37 |
| The standby is killed | | 0 | 0.37 |

The last row shows that those stills are the usual wait for a generation: what the app had in hand covered the takeover. One run by SRT with rungs of 720 and 360 lines lost none either, and both rungs of the standby's folder exported whole.
A third run of all six lost none. One before it shared four cores with four other cases, and lost 50 to 136 pictures in every row: all at the start, before the fault, while the ladders were too late to be played.
Nor was any lost, in one run each, when both origins were killed in turn, or each was paused four times for 0.3 s. Those stills were 0.69 and 0.75 s.

No picture came twice or spoilt in any run.

## What is left

A file has no marks. Nor do marks agree if one origin has RTMP and the other MPEG-TS. Both skip to a keyframe, as before.
Where the first part has to be a keyframe, a viewer that changes rung at just that one could get a few pictures twice, or miss them. That is by reasoning, and was not tried.

A viewer that is past the start of a new term cannot follow it before a keyframe. With the origins parted for 5 s, one lost 17 pictures in each of three runs, when the first origin, which had given way, began a new epoch 3 s later. None came twice.
A lone origin that restarts under a ladder does not use this, and goes on at a keyframe.
