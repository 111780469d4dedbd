# 590. An origin that was frozen

**How it showed.** In [drawn sequences](589-frozen-machines-and-what-is-left.md) with frozen machines, viewers played video up to 25 s late, or after newer video from the other origin.

**The cause.** A signed time says when the origin's clock read zero. Viewers used it for every generation of the run, but if that clock has stood still, it is true only of those made since.
So what the origin had made just before seemed new to a newcomer, and to anyone who asked for the time again. So did the input that a frozen standby had kept for a takeover.

**The fix** has two parts.

- A viewer whose new reading shows that the origin has lost time keeps its old dates for everything before that reading.
- A viewer with no earlier reading must be told. The origin watches three other clocks: its wall clock, its encoder's timestamps and its partner's heartbeats. When one leaps ahead of its own,
  it says so in the signed time, and those viewers take all that is earlier for too old. A request can come before the next frame does, so it also answers the last second's requests again.

| Option | Why not |
|---|---|
| Move the origin's clock on by the leap, or begin a new epoch | Everyone would skip whenever a wall clock was merely set forward, or an encoder's timestamps jumped |
| Believe a reading only for what is made after it | Every newcomer, and everyone at a takeover, would wait for one more keyframe |
| Hold each answer until the next frame | All dates would err by that wait, and by seconds with a bursty feed |

| Sequences with old video played | |
|---|---|
| Before, with all clocks standing still | 35 of 480 |
| After | 11 of 450, of which 2 were at the frozen viewer |
| After, with wall clocks put right on waking | 0 of 471 |

We took the last two rows before the origin answered requests again.

**The cost.** After a leap that had another cause, newcomers start at the next keyframe and not at the last. If a takeover follows within 3 s, everyone may wait for one more keyframe.

**What cannot be fixed.** Take an origin whose feed has stopped, and one that has also just been frozen with all its clocks. Until it hears another clock it sees the same in both, and so does a newcomer, who [now waits for that](749-a-newcomer-that-waits-for-input.md).
Nor is a freeze of under a second noticed by the feed or the partner, and [a frozen viewer](323-what-a-frozen-viewer-holds.md) is as before.

**What is left.** An encoder that kept its backlog through the freeze sends it with no leap, which [journal 741](741-a-backlog-kept-through-a-freeze.md) takes up.
Viewers of 0.3 and HLS players are not told. We have frozen no real virtual machine.

**The tests** are the last five in `crates/proto/tests/hostile/viewer_faults.rs`, the last two in `fault_sequences.rs` beside it, and one in `crates/server/src/ingest/backlog.rs`.
