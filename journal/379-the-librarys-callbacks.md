# The library's callbacks

**How it showed.** After `stop()` from inside `on_video`, 14 more calls came. And a slow `on_video` that had been given 16 generations was told `played: 95, gaps: 0`.

**The cause.** A callback cannot wait for its own thread, so `stop()` returned at once, and the writer went on through its queue. The statistics counted what was queued, and the writer's outcomes were thrown away.

**The fix.** Each callback is called through a gate, which a stop from inside any callback closes. `wait()` on another client now waits, where it used to return at once.
With `on_video`, `played` counts what that function was given, and each run that it missed is a gap.

**The cost.** None. A stop from inside a callback still does not wait for a call that is under way on another thread, since two clients that stopped each other would then hang.

**The tests.** `no_callback_is_called_after_a_stop_from_inside_one` and `what_a_slow_consumer_misses_is_reported`.
