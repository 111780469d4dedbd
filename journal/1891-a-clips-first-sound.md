# 1891. An MP4's first sound was misplaced

**Found by** the third outside check, in the fix of [1875](1875-a-clip-claimed-the-time-before-it.md). In 3 clips of 9, a third of a second was up to 96 ms late.

**The cause.** Zero was taken from the first chunk. Sound comes after its picture, so a later chunk had some from before that, whose time was clamped.

**The fix.** A file's first chunks are held until each track has begun, for up to 2 s.

**Tests.** `sound_that_comes_after_a_clips_first_pictures_keeps_its_time`, `clip_begins_with_misplaced_sound.py`.
