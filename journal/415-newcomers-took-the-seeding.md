# 415. New browsers took the lanes of those who were watching

**How it showed.** In a simulated swarm of a dozen browsers on data channels, with a cap of four streams, about one run in seventeen played under 99%. The worst played 85%.

**The cause.** We had thought that such a browser starts on channels that barely carry the stream. In most of the runs that we traced, it was well fed until somebody else came.
The origin seeds 32 lanes before any top-up, and divides them by uplink. A strong viewer that was living on that seeding lost most of it to each strong newcomer.
Among apps that does no harm, since the newcomer passes it all back. A lossy data channel carries only three to six lanes.
The newcomer did not get a whole stream either, gave up after 4 s, and came again.

**The fix.** In an audience of up to eight prefixes, browsers that have yet to play are seeded only with what the shortfalls of those who are watching leave, and one thin booking more.
What they may not have goes to top-ups. Each still gets a thin booking, since anyone can claim to be watching.

A run misses if it plays under 99%, or if three viewers never play at once. The first seeds are those that the design was chosen on.

| `few_without_rtp.toml` | Under 99% | Fewer than three | `on_time` | `served` |
|---|---|---|---|---|
| Seeds 1 to 200, before | 14 | 3 | 0.9965 | 0.331 |
| After | 1 | 4 | 0.9999 | 0.327 |
| Seeds 1001 to 1300 with `NUDGE=1`, before | 15 | 4 | 0.9976 | 0.341 |
| After | 1 | 4 | 0.9998 | 0.338 |

**What was tried and dropped.**

- If a new browser claims an uplink of only 20 lanes, nobody skips, but in 56 runs of 200 no third viewer gets in.
- Without the one thin booking more, that happened in 9 runs of 200.
- With no limit on the audience, four false claims of a shortfall took `served` from 0.955 to 0.923.
- A larger `channel_quorum`, and counting a channel only for what it has delivered, changed nothing that we could measure.

**The cost.** `served` is about 1% lower in such a swarm. Those who claim to be watching can hold the new browsers of a small audience to a thin booking of seeding each.

**What is left.** Thirty browsers on two continents are no better. Over 320 runs, 12 missed before and 14 with this fix and [the next](416-a-backlog-that-ends.md),
and `on_time` went from 0.9990 to 0.9983. Those who skipped in the three runs that we looked at were all 200 ms from the origin. The test of that swarm is now a known issue, since its second seed misses.

**Tests.** `new_browsers_are_not_seeded_with_lanes_that_those_who_are_watching_depend_on`, and `so_are_a_handful_on_data_channels` in `simulated`.
