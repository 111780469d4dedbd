# 825. A slide show lost its sound in a ladder

**How it showed.** 30 s of slides, with 1,408 frames of sound, were sent by UDP. Each case was run once. These are the frames that were recorded, with no warning of any loss.

| A slide every | With a ladder, before | After | With none, before | After |
|---|---|---|---|---|
| 0.5 s | 1,292 | 1,407 | 1,383 | 1,407 |
| 1 s | 1,151 | 1,407 | 1,382 | 1,407 |
| 2 s | 26 | 1,407 | 1,382 | 1,407 |
| 5 s | 0 | 1,407 | 1,375 | 1,400 |

**The causes.** ffmpeg holds about five pictures, while their sound goes by. So the first sound came out before any picture, where nothing is read.
The rest was over 10 s ahead of the picture, and the packager took it for sound from before a jump.

With no ladder, a first slide that gave no length was known to be whole only after half a second of sound, and that sound was dropped.

**The fixes.** Sound that comes before the first picture, and is due after it, is moved to just after it. Sound that follows on from the last chunk's is kept, unless the picture's timestamps have gone back.

**The cost.** None was measured.

**The tests** are `slides_that_a_ladder_holds_for_longer_than_a_jump_keep_all_their_sound` and `a_first_slide_that_does_not_give_its_length_keeps_the_start_of_its_sound`.

## Sound that begins late

A second language that began 15 s into slides 2 s apart had 862 of its 1,173 frames recorded. It waited for three pictures, and the packager stopped waiting for it at the second.
It now waits only until the ladder is 0.9 s further on, or has paused, and all were recorded. The test is `sound_does_not_wait_for_a_third_slide`.

If the only sound began late, 26 of 1,173 frames were recorded at a slide every 2 s, since even the first was over 10 s beyond the picture. A rendition's first sound may now be up to 60 s beyond it.
At one a second, no sound and 11 of 40 pictures were recorded. ffmpeg was still probing when it was taken to be behind, and was then given nothing more. It now has 50 pictures first.
Each case then had all its pictures, and all but the first 21 frames of its sound. [That loss has since been fixed](931-sound-that-begins-between-keyframes.md).
The tests are `sound_that_begins_long_after_the_slide_that_a_ladder_has_reached_is_kept` and `ffmpeg_is_not_behind_while_it_probes_slides`.

## What is left

At one picture a second or fewer, what comes out of a ladder is 5 s old or more, and viewers skip it. At two a second they play it. This has the same cause as [the skip over a still](823-a-ladder-and-a-still.md#what-is-left).

Decoding with one thread made ffmpeg hold two pictures of MPEG-TS. That would help only up to about 2 s a slide, and would slow the decoding of every other stream, so it was not done.
`audit/cases/media/ladder_skips_slides.py` shows it.

With slides 12 s apart, one of four was exported 12 s early. The last few come out together with no sound between them, so a step of over 10 s is closed as a jump.
[That has since been fixed](930-sound-far-ahead-of-a-ladders-slides.md).
