# 821. Late sound that a ladder could not take over has an ffmpeg of its own

**How it showed.** [A takeover between keyframes](625-late-sound-between-keyframes.md) left these losses. Each case was run once, with 14 s of input and two renditions.

| Input | Before | After |
|---|---|---|
| Sound begins 6 s after a keyframe, in MPEG-TS, FLV or MP4 | 187 of 376 frames | All |
| The same for a second language, in MPEG-TS | That, and 6 frames of the first | All |
| Two languages begin 0.6 s apart, in MP4 | 281 of the second's 395 frames | All |
| Intra refresh, in FLV and MP4 | 340 to 350 of 350 pictures | All |
| Open GOPs in MP4, with sound from just before a keyframe | 348 pictures | All |
| The first language begins late | The two changed places, and their timestamps overlapped | They stay as they are |

**The cause.** Another ffmpeg must decode every picture since the keyframe. That may take too long, and with intra refresh it has no whole picture for some time after one.
A takeover also used up the kept input, so a second could not follow. Where there could be none, ffmpeg was replaced at the next keyframe, which has losses of its own.

**The fix.** There is a takeover only for the first sound, within 4 s of a keyframe that stands alone. Any other late track gets an ffmpeg that encodes nothing else, and the ladder's own goes on undisturbed.
The origin adds the track to the program map at the ladder's next keyframe, and then passes on all of its sound, in step with the picture.
If that ffmpeg dies, the ladder's is replaced at the input's next keyframe. No sound now passes from one ffmpeg to the next, so [the code that matched it up](631-sound-from-one-ffmpeg-to-the-next.md) has gone.

The takeover was kept for the first sound because viewers hear that sooner: it begins with a keyframe of its own.

**The cost.** One more process for each such track. The track reaches viewers up to about a second late, so a live player may leave out its beginning, which the recording has.
It was listed after the others, [until that was found to swap languages](824-faults-beside-late-sound.md). Intra refresh is recognised only in H.264.

**The tests** are `late_sound_is_taken_up_at_once_however_long_ago_the_keyframe_was`, `late_sound_costs_intra_refresh_no_picture` and `a_language_that_follows_another_closely_is_whole_too`, with real ffmpeg.
The first takes the place of a marked unit test of the same name, which asked only that more input be kept.
