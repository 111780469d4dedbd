# 1032. Closing a jump for each track

**The problem.** At a splice, the sound's timestamps may jump some tenths of a second before or after the picture's. [The sound between the two](951-sound-that-went-back-was-lost-for-good.md) was put up to 10 s late.
A ladder replaced its ffmpeg twice, and lost the sound up to the next keyframe.

**The rule.** A track that jumps goes on from its own last frame. When the other has jumped too, or 3 s have passed, the sound takes the picture's offset, so that the two are as far apart as the encoder says.
If only one of them ever jumps, each keeps its own offset. `JumpCloser` has that rule, and two users.

| Where | What it moves |
|---|---|
| Before a ladder's ffmpeg | Every timestamp, in MPEG-TS, FLV or MP4, and the cues with them. ffmpeg sees no jump either way, and is not replaced. |
| In the packager | Only the sound, so that it goes back just where the picture does. Viewers then close one jump. |

Pictures keep their own times in the packager because cues go by them, and so do the renditions of several inputs. It leaves jumps forward to [its own rules](970-sound-that-comes-before-a-jump.md), which can tell them from slides with no clock.

**Measured.** With the sound 0.6 s behind a jump back of 50 s, a ladder now puts out 1,126 of 1,126 frames, in one run. It was about 1,055.
In unit tests, MPEG-TS with a jump of 0.6 s to an hour comes out with the same bytes as if it had had none, whether the sound jumps a second early or late, or not at all.

**The cost.** A splice between keyframes is now decoded, with whatever damage it has, as it is with no ladder. Before, it was skipped.
Sound that strays forward by under 10 s and returns still has ffmpeg replaced at the next keyframe.
