# 930. Sound that is far ahead of a ladder's slides

**How it showed.** [Two small faults](825-slides-through-a-ladder.md) were left with `--ladder` and slides. Longer shows had larger ones, with no warning.
Each case was sent by UDP once before and twice after, with the same result, and then exported. ffmpeg's encoder may add a frame, and the last may not reach it.

| Input | Before | After |
|---|---|---|
| A slide every 2 s, and the sound pauses for 15 s | 967 of 2,580 frames of sound: none came back | 2,579 |
| Every 12 s, for 100 s | 1,803 of 4,689, and slides from 0.04 to 60 s apart | 4,688, and all 12 s apart |
| Every 12 s, for 50 s | Slides from 0.04 to 36 s apart | All 12 s apart |
| Every 15 s, with sound from 82 s | 1,220 of 1,314, and slides from 0.04 to 75 s apart | All, and all 15 s apart |

**The cause.** ffmpeg holds five pictures, so the sound is five slides ahead. Three places assumed that it never could be.

- The packager took sound that was over 10 s ahead for a leftover from before a jump back, unless it followed on from other sound, or was the first.
- Only 1 MB of sound, about a minute, could wait for the first picture. Beyond that it went on, to where nothing is read yet.
- A viewer or an export closed a step of over 10 s between pictures, unless the very last chunk had been sound alone.

**The fixes.** One ffmpeg's timestamps never go back, so the packager keeps all of a ladder's sound that is ahead. That replaces the rule for the first sound, and [has since been given a limit](970-sound-that-comes-before-a-jump.md).
16 MB may wait for the first picture. A picture stays where it is if the sound has got there first, and is over 5 s ahead of the last picture.

Two losses with no ladder were found on the way. Sound that came back over 10 s into a still lost its first 2 s, so sound that goes on alone is now always kept.
A stream that ended over a still lost up to 0.15 s, which is now put out at the end.

**The cost.** Up to 15 MB more for each ladder and each late track, while ffmpeg puts out no picture.

**The limits.** 16 MB is about a quarter of an hour of one track, so the first five slides must come within that.
Where the stream has no sound either, a step of over 10 s still cannot be told from an outage of the encoder, and is closed like one.
So is the time after the last slide of an ffmpeg that is replaced: that slide lasts 40 ms, and the picture and the sound go on in step.
[These are known issues](971-two-limits-of-slide-shows.md). Keeping sound from its first frame also [kept jumps open](970-sound-that-comes-before-a-jump.md), which has been fixed.

**The tests** are `a_ladders_slides_keep_their_times_and_all_their_sound_whenever_that_begins_or_pauses`, `the_last_slides_that_a_ladder_held_keep_their_times`,
`sound_that_comes_back_long_into_a_still_is_whole` and `a_stream_that_ends_over_a_still_keeps_the_end_of_its_sound`.
