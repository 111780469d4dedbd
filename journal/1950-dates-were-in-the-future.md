# 1950. A run's dates were 8 s in the future

**Found by** the outside check of 0.5.0, player 9. With video waiting in the pipe at the start, the timeline was 8 s late, and a pause across the next restart lost that much.

**The cause.** The run's clock was moved back to cover the waiting video, but its date was not.

**The fix.** Both move together.

**The test** is `crates/proto/src/origin/tests/dates.rs`, beside `player/timeline_is_dated_in_the_future.mjs`.

**The cost.** Such a run's keyframes state the date, in one more field. In 416 paired simulations no figure changed.
