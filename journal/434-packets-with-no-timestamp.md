# 434. PES packets with no timestamp were dropped

**How it showed.** From a muxer that split large pictures, or that stamped only every fifth, 0 and 5 of 250 pictures reached a viewer intact, with no warning.

**The cause.** The demuxer took each PES packet for one picture, and dropped any that had no PTS.

**The fix.** Pictures are found in the bytes, by the NAL units that begin them. Holding each until the next begins would delay every broadcast by a frame, so a picture is still given out after its first packet.
If more of it follows, it is replaced in the packager, whose last frame always waits for the next anyway.

Pictures with no timestamp are spaced evenly between those that have one, and sound follows on from the frame before. That cannot tell the order in which B-frames are shown.
So a stream that has both is carried untouched from its next keyframe, unless the operator has asked for CMAF.

The DTS is now unwrapped before the PTS. The other order lost the first GOP of a stream that began with a DTS just below zero.

**The cost.** Pictures with no timestamp wait for the next one, which is up to 0.7 s. With B-frames too, those of the first GOP have guessed times, and with `--repackage` all do.

**The tests.** `a_picture_may_be_cut_into_pes_packets_anywhere` and the three after it in `crates/media/src/tests/muxers.rs`, and `audit/cases/media/pes_without_timestamp_is_dropped.py`.
