# 951. A ladder lost its sound once that had gone back

**How it showed.** With `--ladder`, the input's timestamps jumped back 50 s just before a keyframe, and the sound's did so 0.6 s later. The recording and the viewer had no sound from then on, and the dashboard said `no_sound`.
A tenth of a second of sound with a stray time did the same. These are frames of sound in 24 s by UDP, of about 1,120.

| Input | Before, in two runs | After, in one |
|---|---|---|
| The sound goes back after the picture | 320 | 1,055 |
| A few frames are dated an hour ahead | 309 | 1,090 |

The runs after the fix had [950](950-a-jump-that-the-sound-makes-first.md)'s own treatment of jumps, and not the one that was kept. With that one, and other input of the same two kinds, 1,028 and 1,080 frames were recorded, against 883 and 841 without either fix.

**The cause.** ffmpeg was replaced only when the picture's timestamps jumped. The new one was given the last of the old sound, and put out nothing that was dated earlier.

**The fix.** It is also replaced at the first keyframe after a track of sound has gone back by over 2 s.

**The cost.** The sound up to that keyframe is still lost, as `media/ladder_loses_sound_that_goes_back.py` shows. Sound in fragmented MP4 is not watched, and we did not try it.

**What is left.** With no ladder, sound that lags behind a jump back of under 10 s is kept, and dated that much too late. A jump of 8 s left 0.6 s of it out of place.
No fix was tried. `sound_that_lags_behind_a_short_jump_back_is_not_put_seconds_late` is marked.

**The test** is `a_transcoder_starts_afresh_at_the_keyframe_after_its_sound_has_gone_back`.
