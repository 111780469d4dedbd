# Knowing a keyframe by its content

**How it showed.** With the standby's feed 0.6 or 2.5 s later than the origin's, viewers saw 12 or 62 frames twice at a takeover. And an origin whose feed caught up after a stall of 9 s
took the broadcast back from a healthy standby, and played up to 3.9 s again.

**The cause.** Both the origin that takes over and the viewer went by dates, which say only when video reached one origin. In the second case the frame rate was also measured afresh from the backlog itself,
so the other seemed to be falling behind.

**The fix.** Each origin hashes the coded picture of each keyframe, and names the latest in its heartbeats. A keyframe that both have had gives the lag between the feeds.

- The origin that takes over moves its starting point later by that lag.
- It also signs the lag into its keyframes, and viewers take it off the date. That is for origins that are parted: the old one goes on broadcasting, so only a viewer knows how far it has got.
- The frame rate from before an outage is kept as an upper bound, and nothing is compared while our feed is gaining on the other's.

| Option | Why not |
|---|---|
| Compare timestamps | Each connection to the encoder may start them afresh, and two encoders may give the same ones to different pictures |
| Only have viewers remember the keyframes that they played | They also miss some. [We added it](347-sequences-of-faults.md) as a second defence |
| Date the lagging origin's video earlier | The lag would come out of the delay bound for the rest of the broadcast |

A picture that recurs within 30 s, as in a test card, is not used.

**The cost.** A takeover by an origin whose feed lags waits for that lag, with a still picture. A heartbeat is about 20 bytes longer.

**What is left.** Two encoders make different pictures, and so does `--ladder` on each origin. Then dates still decide, and feeds over 0.4 s apart repeat the difference. So do feeds over 30 s apart.

**The tests** are in `crates/proto/tests/hostile/failover_feeds.rs` and `crates/media/src/tests/keyframes.rs`. In `audit/cases` they are `storage/delayed_feed_repeats_at_takeover.py`,
`storage/catching_up_origin_replays_video.py` and `promises/lagging_standby_repeats_video.py`.
