# 442. Sound waited for the next picture

**How it showed.** Commentary over a still picture that was sent every 5 s was never played. When a camera dropped out for 9 s, all the sound of that time was lost.

**The cause.** A chunk was closed only by the next picture, and was dated by its first. By then it was too old to play.

**The fix.** Once 2 s of sound have come with no picture in any rendition, the chunk is closed, and the sound goes on in chunks of its own. When the picture returns, the viewer leaves its timeline as it is, since the sound has covered the gap.

A related loss is **still open**. When the sound changes its layout or its rate between keyframes, it is lost until the next one. The new configuration needs a new initialisation segment,
and a browser, or an exported MP4 file, can take one only at a keyframe. The origin now at least raises `dropped_track`.

**The cost.** Sound over a still picture comes up to 2 s late, in a burst. A browser still waits during a dropout, since it plays only what both tracks cover.

**The tests.** `sound_goes_on_in_good_time_while_there_is_no_picture` and the three after it in `crates/media/src/tests/muxers.rs`, and `audit/cases/media/sound_waits_for_the_picture.py`.
`sound_drops_at_change_of_layout.py` still fails.
