# 629. Browsers keep their sound through a change of layout

**How it showed.** After [622](622-a-change-of-layout.md), a browser still had no sound from a change between stereo and 5.1 to the next keyframe.
If that took over a second, the player also took the track for one that had stopped, and left it out for longer.

**The cause.** The picture and the sound shared one source buffer. After a new initialisation segment, a buffer drops its picture up to the next keyframe.

**The options.** Chromium 156 was given 150 pictures, with a change to 5.1 halfway between two keyframes. Each was run once.

| | Pictures shown | Stalls |
|---|---|---|
| One buffer, and a new declaration | 50, and it had not ended after 9 s | 1 |
| The same, and the pictures since the keyframe again | 100 | 0 |
| The same, and a seek to where it was | 152 | 1 |
| A buffer for each | 150 | 0 |

**The fix.** What the origin has packaged itself goes into two buffers. The page wraps each frame that came in an `emsg` box as a chunk, and declares it to the sound's buffer alone.
An encoder's own CMAF has no such frames, and keeps one buffer. The wrapping was first written in Rust, which took the page to 401 kB.

**The cost.** The page copies each chunk twice. It grew by about 1.2 kB, for which there was no room. So the crate `transport` is now built for size too, as [others are](321-the-page-outgrew-its-limit.md), which saved about 3 kB. What that costs in speed was not measured.
The player starts afresh if one encoder's own CMAF follows another's video that the origin packaged. Only Chromium was given a change of layout. Firefox was run with the two buffers, and Safari was not.

**What cannot be done.** MP4 output still lacks that sound. A fragmented MP4 declares all of its layouts before its first frame, when the later one is not known.
A second declaration makes a second file, which must begin at a keyframe. MPEG-TS, which is the default, has it all.

**The tests.** "sound that is in 5.1 only between keyframes is heard" in `web/test/tracks.test.js` listens for each layout's own tone.
`a_browser_is_given_sound_that_changes_its_layout_between_keyframes` compares every frame.
