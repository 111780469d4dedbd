# A seek into a slide

**How it showed.** Firefox showed a picture that was 8.5 s old, by the number in the picture, on a stream with gaps of up to 3 s between pictures.
We saw that in all 6 rounds of 3 runs, with the early handing over of slides turned off so that play fell behind.

**The cause.** Near the limit on delay the player jumps ahead. If it lands inside a frame, Firefox gives that frame the time of the seek, and not its own. So an old slide seemed younger by the length of the jump.

**The fix.** A frame that bears the time of a seek is dated by the last picture known to begin before it. In 4 rounds of the same stream, the oldest picture that we saw was 6.8 s old, at one look a second.

**The cost.** After a seek in ordinary video, one frame seems older than it is, but no older than the frame before the seek.

**The test** is "a slide does not grow young by a seek into it", in `web/test/ingest-times.test.js`.
