# 3811. An export of the log lacks a segment of HLS that was only partly sent

**Found by** a second reader, as what is left of [an earlier fix](3352-a-restart-cost-a-whole-segment.md). It was [fixed later](4100-an-hls-segment-is-known-by-its-bytes.md).
An origin was stopped halfway through a segment of 6 s. `export --rendition 0` had none of its 150 pictures, and counted it as left out.

**The cause.** A segment is sent over as long as it plays, and `ObjectReader` gives out only whole ones. [The saved input](3640-an-hls-input-is-saved.md) has all of it, so a plain export does too.

| Possible fix | What stands against it |
|---|---|
| Export the part that was logged | Each container must be cut at a whole frame, and an MP4 segment is often one fragment |
| Complete it from the saved input, by its digest | It would no longer be what viewers got, and a folder of 0.5 has no such input |

**Test.** `rendition_lacks_a_half_logged_segment.py`, which is expected to fail.
