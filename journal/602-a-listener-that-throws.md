# A listener that throws

**How it showed.** By reading: an exception in a Kotlin or Swift `ViewerListener` ended the network's thread. The picture stopped for good, `stats()` went on saying what it last had, and `stop()` threw.

**The cause.** UniFFI turns such an exception into a panic, and nothing caught that.

**The fix.** The bindings catch it, and the viewer goes on. A panic in a Rust program's own callback still ends its client, and is raised again by `stop` or `wait`.

**The cost.** The app hears of its exception only by a line on standard error.

**The test** is `a_listener_that_throws_stops_nothing_and_hears_the_next_state`, in `crates/ffi`. Its listener panics as UniFFI's would. It was not tried on a JVM.
