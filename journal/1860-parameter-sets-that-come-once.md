# 1860. Parameter sets that come only once

**Found by** the outside check of 0.5.0: recording 5 and ingest 2.

**How it showed.** GStreamer sends H.264's parameter sets only at the start of its MPEG-TS. No picture could be decoded from such a backup encoder, from saved input that `--retain` had shortened, or from a clip.

**The cause.** `HeaderKeeper` assumed that MPEG-TS repeats all that a reader needs.

**The fix.** Unless every keyframe so far, and more than one, has brought its sets, the headers are the program tables and a marked PES packet of the sets, for H.264 and H.265.
Our reader moves them into its first keyframe. `export` does the same wherever it enters a take, so clips from older folders play too.

| Option | Why not |
|---|---|
| Offer only keyframes as places to begin | A reserve would go on air up to a group early, and saved input would lose more after damage. |
| Leave that packet in the stream | It passes for a keyframe, and the pictures after it are garbled. |
| Put the sets in every keyframe | A pipe's MPEG-TS is promised byte for byte. |

**The test** is `crates/media/src/tests/headers.rs`.

**The cost.** Saved input of that kind grows by about 600 bytes in each 64 KiB, and a completed keyframe by 16 packets, which leaves the continuity counters as they were.
