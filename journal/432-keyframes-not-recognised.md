# 432. Valid keyframes were not recognised

**How it showed.** With a keyframe every second, a newcomer got no picture at all from a file with open GOPs, from open GOPs whose muxer set no random-access flag, and from a muxer that sent its PMT 80 ms after its PAT.

**The cause.** The demuxer took a picture that was not an IDR for a keyframe only if it had both the flag and an SPS. And a place to start had to be PAT, PMT and keyframe in that order, with no further PAT between.

**The fix.** A keyframe is an IDR picture, or has a recovery point, or has two of three weaker signs: the flag, an SPS, and intra slices only. One alone will not do, since some muxers flag every picture and some encoders repeat the SPS in each.
Held tables are now given up only when a later PAT has had its own PMT.

**The cost.** Where tables come apart from keyframes, packets are held until the next PMT and not just the next PAT.

**The tests.** `a_keyframe_that_is_not_an_idr_picture_is_known_by_any_sure_sign` and `keyframes_that_fall_between_a_pat_and_its_pmt_are_places_to_start` in `crates/media/src/tests/muxers.rs`, and `audit/cases/media/keyframes_not_recognised.py`.
