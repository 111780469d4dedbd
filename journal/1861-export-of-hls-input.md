# 1861. The export of an HLS input was garbage

**Found by** the outside check of 0.5.0, ingest 4. None of 600 pictures was whole, and the status was 0.

**The cause.** The log of such a run holds boxes with pieces of segments. `export` took them for MPEG-TS, and copied them.

**The fix.** `RecordingReader` puts the segments together, and reads them as any other input. Sound with a playlist of its own is interleaved by its timestamps.
Fragmented MP4 cannot be read without its `EXT-X-MAP`, so the origin now fetches that, and sends it in an `hlsi` box, which older readers skip.

**The cost.** Each such track carries its initialisation section, of about 1 kB, at most once a second. Encrypted segments, and fragmented MP4 that 0.5 logged, cannot be exported: they are counted and named.

**Tests.** `crates/media/src/tests/hls_input.rs`, `export_of_hls_input_is_garbage.py`.
