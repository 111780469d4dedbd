# When the sound stops

**How it showed.** An encoder sent picture and no sound for 30 s. Every browser's picture stood still for all of that time, in both containers, while apps played on.

**The cause.** Media Source Extensions play only what all tracks cover, and the stream went on declaring its sound.

**The fix.** At a keyframe, a sound track that has been absent for a second of picture is left out of what the browser is given, and it is put back at the first keyframe after it returns.
For CMAF the assembler removes it from the initialisation segment (`crates/media/src/mp4/silence.rs`). For MPEG-TS the page changes its type in the program map (`web/src/ts-silence.js`).
In 25 s with no sound the picture now moved by 585 and 594 frames, where it had moved by none.
The origin warns `no_sound` once the sound has been absent for 10 s, since no frozen picture now tells of it.

Filling the gap with silence at the origin would have no seam. But it needs a silent frame for each codec and layout, and cannot be done in a stream that is encrypted or carried byte for byte.

**The cost.** Each change needs a new source. So the picture stops until a keyframe when the sound goes, and jumps ahead by what was in hand when it comes back.

**Later.** This missed Opus in MPEG-TS, and harmed hidden tabs and streams with a second sound track. [All three are fixed](382-a-hidden-tab-that-fell-silent.md).

**The tests.** `a_browser_is_not_kept_waiting_for_sound_that_has_stopped`, `sound_that_is_declared_but_has_stopped_is_named`, "the picture goes on while the sound is away…" in `web/test/screen.test.js`,
and in `audit/cases`, `browser/lost_track_freezes_picture.mjs` and `media/browsers_freeze_while_sound_is_absent.py`.
