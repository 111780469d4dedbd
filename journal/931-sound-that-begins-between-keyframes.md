# 931. Sound that began between keyframes was lost up to the next

**How it showed.** With `--ladder`, a slide show [lost the first 21 frames](825-slides-through-a-ladder.md#sound-that-begins-late) of sound that began late.
With no ladder it was worse, and there was no warning either. These are the frames in the recording, from one run before and two after, by UDP.

| Input | Before | After |
|---|---|---|
| A ladder, a slide every 2 s, and sound from 15 s | 1,152 of 1,173 | All |
| A ladder, a slide every second, and sound from 12 s | 1,293 of 1,314 | All |
| No ladder, a keyframe every 4 s, and sound from 5 s | 561 of 705 | All |

At two slides a second, 1,519 of 1,548 became all in two runs. A third, on a machine with eight times more work than cores, lost 4.3 s of picture and sound just as ffmpeg ended its probing.
That looks like a dropped backlog, but was not traced.

**The cause.** CMAF declares its tracks at a keyframe, and the packager dropped the frames of a track that it had not yet declared.
A ladder usually starts late sound with a keyframe. But an ffmpeg that is still probing slides takes the sound up by itself, and puts it out between two of them.

**The fix.** Those frames travel in `emsg` boxes, as [frames in a new layout](622-a-change-of-layout.md) do. Whatever makes MPEG-TS lists the track at once, and puts them in their place.
An MP4 export gives them [a file of their own](822-a-change-of-layout-in-an-export.md). They also count as sound that goes on over a still, so that the next picture is not moved back over them.

Keeping them for the next keyframe's chunk was turned down. That chunk would be dated by the oldest of them, and viewers could skip it as late.

**The cost.** About 60 bytes for each such frame. In MPEG-TS the track has no language until the keyframe. If two tracks that are listed before a running one begin between the same keyframes, the running one changed its PID, [which has since been fixed](970-sound-that-comes-before-a-jump.md#late-languages-changed-places).

## What is left

Browsers and live MP4 output hear such a track from the next keyframe, as they did before. [An MP4 stream cannot declare it sooner](822-a-change-of-layout-in-an-export.md#what-cannot-be-done).
A browser takes no new track once its media source has begun, and a new source needs a keyframe.
Not tried: giving a page a silent track from the start, for each that MPEG-TS lists. `a_browser_is_given_sound_that_begins_between_keyframes` is marked.

**The tests** are `sound_that_begins_between_keyframes_is_whole_in_mpeg_ts`, `an_mp4_export_has_sound_that_begins_between_keyframes` and `audit/cases/media/ladder_loses_slides_late_sound.py`.
