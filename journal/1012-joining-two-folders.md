# 1012. Joining two origins' folders

Each origin lacks whatever came while it was down, and may lack packets that the other got. Their clocks may differ by any amount. Over RTMP their timestamps differ too.

| Join by | Verdict |
|---|---|
| The wall clock | Wrong by the clocks' difference and the feeds' delay. Kept only for two encoders, where nothing better is known, and `export` says so. |
| Timestamps | Wrong over RTMP, and after an encoder's restart. Not built. |
| Equal bytes | Wrong for two muxers of one encoding. Not built. |
| Equal keyframes, as [takeovers](../docs/spec/roles.md) do | Chosen |

One cut at a common keyframe would do for an origin that died. Choosing the better copy of every group costs little more, and also mends lost packets and origins that die in turn. It reads each folder twice. One folder with no `--from` or `--for` is read once.

In `match_with_faults_is_not_recorded_whole.py`, five live minutes went through a ladder while ffmpeg, the origin and then the standby were killed. The folders had 6,718 and 5,532 of 7,500 pictures.
Joined, they had all of those and all 14,064 frames of sound, with their own timestamps. That held in three runs of three.
In the second, at a load of 120 on 32 cores, the worst browser's picture moved only 85% of the time between the two kills, so the case failed. That is not traced: a third run, made to trace it, had 100% as the first did.

## Pictures that come twice

A still scene or a loop repeats its keyframes. The clocks' difference is taken from the surest pair, and after that the nearest in time wins.

Two faults of the first version were found by reading it, and each has a test:

- An origin that died inside a keyframe left a stub that matched nothing, and was exported before the whole copy. After one match, equal steps in the timestamps now pair the groups that follow.
- Two encoders that begin with the same slate share one keyframe, with the same timestamp, and would have been aligned on it. A quarter of what follows must now match too.

## Pauses

[971](971-two-limits-of-slide-shows.md) could not tell a long slide from a jump in the timestamps. Arrival times can: a step that agrees with the wait is kept. For a pipe with no pacing, a long step is kept if the one before it was long too.
Slides 12 s apart were exported 0.04 s apart, and now keep their times. An origin's restart under a running encoder now shows as a pause too, which keeps the match's clock right. Ten minutes is the limit, so that a night between two matches does not.

Other jumps are closed for each track, as they are for a ladder's ffmpeg. At first that was done only for an export as MPEG-TS. An MP4 then lost 17 frames of sound that lagged behind a leap forward, so it is now done before packaging too.

## What is left

If one origin starts less than a group of pictures before the other dies, neither has that group whole. The rest of it is left out, and `export` names the gap.
