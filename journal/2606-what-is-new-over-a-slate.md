# 2606. A takeover over a still picture stood still for 8 s

Found by `back_off_outlasts_an_absent_origin.py`. [Journal 1805](1805-a-lag-over-a-still-picture.md) had caused it.

**Cause.** Keyframes that recur fit any lag, so the worst was assumed.

| Option | Judgement |
|---|---|
| Put the sound into the keyframe's name | Not built. Muxers differ in which sound is beside it, and an origin's first keyframe would match the other's first, whenever those came. |
| A new field in the heartbeat | Not built. An origin of 0.5.0 would reject it during an upgrade. |
| **Report new frames in place of sizes** | It needs no new field, and uses the search that two encoders have. |

**Fix.** While keyframes recur, each frame of sound or picture that has not come in the last 11 s is reported as a size. 250 of those give the lag. If the other origin has had none for 11 s, no lag can repeat anything new, and the least that fits is taken.

| Seconds that a viewer waits, in one run of `takeover_over_a_slate_stands_still.py` | Before | Now |
|---|---|---|
| Level feeds, with sound | 5.7 | 2.1 |
| The same under a ladder | 5.0 | 1.4 |
| Silent | 7.7 | 1.9 |
| A lag of 4 s, with sound | 8.5 | 4.8 |
| A lag of 4 s, and sound that has only just begun | 6.8 | 6.8 |

No sound was repeated in any. The first script's wait fell from 7.4 s to 1.0.

**Tests.** `over_a_still_picture_a_takeover_waits_only_for_the_lag_that_new_frames_show` and `only_new_frames_count_and_only_while_keyframes_recur`.

`make paired` found no difference in its 54 sets.

**Cost.** An origin with a partner hashes every frame. In the first seconds of a sound the worst is still assumed. If the origins are only parted over a silent slate, and it ends within the standby's lag, a viewer who changes origin just then goes back to the slate.
