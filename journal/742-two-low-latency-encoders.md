# 742. Two encoders that are set for low latency

**How it showed.** Two origins with an encoder each [find their lag by the sizes of their frames](588-two-encoders.md). With encoders set for low latency they seldom did, and the lag was played twice at a takeover.

**The cause.** Such an encoder keeps its frames alike in size, and codes a busy one more coarsely. So what the picture is doing shows in the quantiser, and not in the size.

**The fix.** The origin reads the quantiser from each H.264 frame's first slice, and compares the sizes that the frames would have had at one quality. That is only for video that it packages, and that is not encrypted.

We coded 19 s of real footage with x264 at 400 kbit/s, and compared each pair at two phases of its keyframes. We ran the same search on ffmpeg's trace of the headers, and no wrong fit was believed.

| The two encoders | Fits believed before | After |
|---|---|---|
| Alike and `zerolatency`, in five settings | 3 of 10 | 8 of 10 |
| Alike and `veryfast`, in three settings | 0 of 6 | 2 of 6 |
| Unlike, in three pairs | 0 of 6 | 0 of 6 |

The second row is worse than in journal 588, whose footage was scaled and cut differently. So a fit is not to be relied on, even with like settings.

`audit/cases/storage/low_latency_encoders_repeat_at_takeover.py` shows the gain from end to end, with noise coded at a constant rate and a standby that is 2.5 s behind.
In one run each, its two takeovers repeated 51 and 24 pictures before, and none after.

Two headers could harm the parser, and now give no quantiser. A huge quantiser overflowed a sum, which panics in a debug build, and a map of slice groups could have it reserve 16 GB.

**The cost.** One slice header is parsed for each frame, if the origin has a partner.

**What is left.** A still picture or unlike settings leave nothing to go by. The only safe course then is to wait as long as a feed might lag, which is 8 s of darkness at every takeover, for pairs that are mostly level.

**The tests** are `a_frame_that_is_coded_more_coarsely_counts_as_larger` and the next two, in `crates/media/src/tests/keyframes.rs`.
