# 749. A newcomer waits for the origin's next input

**How it showed.** The origin's machine was frozen with all its clocks, and its feed was slow to come back. A viewer who first asked it for the time in between played what it had made before the freeze, over 8 s late.

**The cause.** Such an origin [cannot know](590-an-origin-that-was-frozen.md) until its next input shows the leap. It then corrected its last second's answers, but by that time the viewer was playing, and a correction could be lost.

**The fix.** A viewer plays nothing of a run until it knows that the origin has had input since it first told the time. Whatever tells it so also tells of any leap, so corrections have gone.

- With peers, that is any manifest with a later date. For one delay bound after a leap, every manifest says when the origin noticed it.
- A viewer on a lease asks for the time again after 50 ms, and each answer now gives the date of the latest input.
- An encoder that connects again counts as a leap, since its new timestamps could not show one.

We first let viewers on a lease wait for a manifest too. But they fetch from the last keyframe onwards, only a little faster than it plays, so they reached the present up to 3.5 s later.

| Time to the first play, in 20 joins over short paths | Before | Now |
|---|---|---|
| With peers | 0.35 s | 0.38 s |
| By HTTP alone | 0.16 s | 0.20 s |
| By HTTP alone, after a takeover (12 cases) | | 0.03 to 0.2 s longer |

Of 120 drawn sequences with all clocks frozen, none plays old video, where three did. Their test allowed three in 20, and now allows none.

**The cost** is that wait, and one more request for the time from each viewer that starts on a lease. These follow by design, and [were measured later](961-what-the-wait-for-input-costs.md):

- If the input comes in bursts or has stopped, a newcomer waits for the next burst, and so does everyone at a takeover. Under `--ladder` the wait includes ffmpeg's delay.
- After an encoder has connected again, newcomers can miss its first keyframe and start at the next.

**What is left.** An origin whose encoder was frozen with it, or that plays a file or follows HLS, may hear no other clock at all. Nor does one whose input ends as it wakes.
To it and to a newcomer, that is just like a run with no freeze. A [backlog that comes slowly](741-a-backlog-kept-through-a-freeze.md#a-lower-limit) also shows no leap.

**The tests** are `a_newcomer_plays_nothing_old_from_an_origin_that_has_heard_no_other_clock` and the next, in `crates/proto/tests/hostile/viewer_faults.rs`, the last in `fault_sequences.rs` beside it,
the last two in `crates/proto/src/viewer/tests/clock_sync.rs`, and the last in `crates/server/src/ingest/tests.rs`.
