# 1102. Wrong answers that were left

[1026](1026-healthy-feeds-that-were-taken-for-old.md), [1037](1037-grey-slides.md) and the review of recording left these untried.

| Fault | Fix | What else we weighed |
|---|---|---|
| As the disk filled, the log was trimmed over saved input that had been damaged | The input that was written at about the same time is read back first, each segment once | Checking a cover's whole input reads gigabytes under the lock that the log waits on. Keeping the whole log after any damage would stop the recording much sooner. |
| A deleted cover doubled its run in an export | The input has a record that names its run | Matching runs to sessions by the wall clock could leave out a file's run, which is worse than a double |
| `--from` with a date was off in a log after a takeover | Keyframes sign the date from which their times count, if the epoch's count is over 2 s from it | |
| One stray timestamp ended a backlog's lag | A leap of over a second out of a lag counts once the next timestamp agrees | It costs one frame an older date when an encoder really drops its backlog. If that frame is too old to play, viewers wait for the next keyframe. |
| A file was played again after a kill at its end | Its schedule is deleted when the origin exits, and not when the input ends | |
| The same after the wall clock was set back | The schedule also has the time since boot, and the later position wins | Writing the position every second would cover a reboot too, for a sync each second. |
| A viewer who changed rung at a slide got pictures twice | Each picture has the date of its first copy, in every rung | |

## Dates across rungs

Whether a viewer switches at the bad moment is luck: 16 viewers of the old code got no repeat in one batch, and 3 of 12 did in the next. So `ladder_mixes_motion_and_slides.py` now reads the signed dates too, and judges its viewer again.

| The most by which one keyframe's dates differ, in three runs | Before | After |
|---|---|---|
| MPEG-TS | 2,106 ms | 0 |
| MPEG-TS with B-frames | 528 ms | 0 |
| RTMP with B-frames | 97 ms | 0 |

None of 28 viewers of the new code got a repeat.

## What is left

One of those 28 missed a second of video at its switch. Timestamps that jump ahead for good still end a lag, since an encoder that drops its backlog sends just the same.
