# 941. A viewer that came back just before a keyframe started there

**How it showed.** In [the checks of the promises](../audit/promises/README.md#verdicts) on seeds 11 to 13, single viewers played 98 to 99%. Of 194 returns from a pause or a cut on seed 13, eight lost video that was made afterwards. All eight came back under 0.9 s before a keyframe.

**The cause.** A viewer that had been away too long to go on where it stopped chose its start as a newcomer does. It took the first keyframe of the last 1.45 s, or else an older one only if that was quick to fetch. But nothing that is made between its return and the next keyframe can be decoded without the one before.

**The fix.** It starts at the last keyframe from before it can have been back. After a pause it knows that moment. After a cut it takes it to be 1 s before it followed the stream again: in that check, 61 of 62 took under 0.7 s.
If that keyframe grows 4.8 s old before play can start, it fetches from the next instead. A first version only waited for the next to be ready, and on a slow line lost both, since pulls go to the oldest first.

Those who come back from the queue, or after an outage of the origin, start as before. They come in crowds, to a swarm that may be short.

**What it costs.** Some returns fetch one more keyframe interval, and play that much further behind until the delay has shrunk. Here are means of four simulated seeds, with 80 viewers, 5% loss, and 40% of viewers a minute paused or cut off for 3 to 12 s.

| | Median delay, s | 90th percentile, s | `wire_cost` | `served` |
|---|---|---|---|---|
| A swarm with room | 1.36 to 1.44 | 2.72 to 2.85 | 1.224 to 1.222 | 0.997, unchanged |
| A full swarm with a queue | 1.62 to 1.71 | 3.53 to 3.61 | 1.224, unchanged | 0.850, unchanged |

So the traffic for each byte played is the same. On a line with little to spare the picture can come back later: in the test of [journal 940](940-a-trial-on-waking.md), it took 2.8 s at worst, where it took 1.5 s without this fix.

The run `sizing` of that check was made once more, and all 80 viewers played 99% or more.

**What is left.** With keyframes over about 3.5 s apart, the one before can be too old to start at. Over links that are too narrow to fetch a backlog, such as a browser's data channels, a viewer starts as before. So it does if it needed over 1 s to find a parent again.

**The tests** are `a_viewer_that_was_paused_or_cut_off_plays_all_that_is_made_once_it_is_back` in `hostile`, and two in `crates/proto/src/viewer/tests/playout.rs`.
