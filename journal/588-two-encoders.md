# 588. Two encoders

**How it showed.** With an encoder for each origin, and the standby's 2.5 s behind, viewers saw 43 pictures twice at a takeover.

**The cause.** The origins tell the lag by keyframes that both have had ([journal 344](344-knowing-a-keyframe-by-its-content.md)), and two encoders make none alike. Their keyframes may also fall on different frames,
and viewers took one that was up to 0.4 s before their last play for the next.

**The fix.** Both encoders spend more on a frame in which much has changed. So origins whose keyframes differ tell each other the sizes of their frames, and each slides the other's along its own.
A fit is believed if its correlation is 0.5 or more, over 250 frames at least, and 0.2 better than any that is more than four frames away. Whether or not there is one, viewers are told of 0.65 s more,
so that they take no keyframe from before the end of their last play.

We tried it first on 19 s of real footage, coded by x264 at 400 kbit/s, with keyframes at three different phases.

| The two encoders | Best correlation | The next best | Outcome |
|---|---|---|---|
| Both `veryfast`, with a buffer of 2 s | 0.86 to 0.89 | 0.39 to 0.43 | Right |
| Both `veryfast`, in CBR with a buffer of 1 s | 0.58 to 0.78 | 0.31 to 0.32 | Right |
| One of each | 0.57 to 0.61 | 0.26 to 0.30 | Right |
| Both `ultrafast` and `zerolatency`, with a buffer of 2 s | 0.64 to 0.66 | 0.49 to 0.66 | Not believed |
| Any other pair with such an encoder, or with a buffer of 0.25 s | 0.14 to 0.34 | 0.13 to 0.32 | Not believed, and mostly wrong |

Taking off a running mean first did not bring the last row within reach.

| Option | Why not |
|---|---|
| Compare timestamps | Two encoders that each count from their own start would seem to lag by the time between their starts |
| Always wait as long as a feed might lag | Every takeover with two encoders would lose that much, though most pairs are nearly level |
| Decode both, and compare pictures | An origin has no decoder |

**The cost.** Such a pair's heartbeats are 28 bytes longer, and each origin searches once in 2 s. A keyframe that comes within about 0.3 s of the origin's loss is passed over, which loses one more interval.

**What is left.** The last two rows, a still picture, a short loop, two different frame rates, and the first 10 s of a feed. There the lag is still played twice.

**The tests** are `two_encoders_whose_frames_follow_the_picture_in_size_repeat_nothing` in `crates/proto/tests/hostile/failover_feeds.rs`, those in `crates/proto/src/origin/stream/frame_sizes.rs`, and `audit/cases/storage/two_encoders_repeat_at_takeover.py`.
