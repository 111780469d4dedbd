# 1021. An unknown lag is skipped

**How it showed.** An origin that could not measure how far its feed lagged the other's took that for zero, so viewers saw the lag twice at a takeover.
[Dating by timestamps](1020-dating-by-timestamps.md) cures a lag that arises during a connection, but not one that was there from its start.

| The lag was not measured when | Before | Now |
|---|---|---|
| There were two encoders, and [the sizes of their frames](742-two-low-latency-encoders.md) did not fit | All 3 viewers went back, in the protocol's rig | It is taken to be 8 s, or `--max-feed-lag` |
| One encoder had been replaced by another in the last minute | The old encoder's lag was used | Only the latest three keyframes say whether there is one encoder |
| The standby had never heard the origin | Viewers went by the names of keyframes, which two encoders do not share | They skip 8 s from the last that they played |
| A ladder was made from RTMP in a codec that only ffmpeg knows | 50 pictures twice, with real programs and a lag of 2.5 s | The tag's body names the keyframe: none twice |
| A clip of under a minute was looped | Viewers went back, in the rig | The least lag that fits is taken |

The guide named the last two, and nobody had run them. Both were true. Both have one encoder, so we measure them and do not wait 8 s.
We found the second row by accident: the first version of the fix still repeated video in a test that changed encoders on air.

| Option for an unknown lag | Why not |
|---|---|
| Keep zero, and warn | A repeat is a wrong answer, and a skip only costs time. |
| Wait at the origin alone | If the two are parted, viewers play on from the other meanwhile. |
| Wait at the viewer alone | Plain HLS players would repeat. |

**The cost.** Such a takeover leaves the picture still for 8 s more, even if the feeds were level. So does one by an origin that has not heard the other since it started, whatever its feed.
A pair that is starting does not wait, since nothing has been sent.

**What is left.** A lag of over 8 s, or of over half a loop, is taken for less. A picture that never changes is a loop of one keyframe, so its sound can repeat.

**The tests** are in `crates/proto/tests/hostile/failover_feeds.rs`. The case is `storage/lagging_ladder_repeats_at_takeover.py`.
