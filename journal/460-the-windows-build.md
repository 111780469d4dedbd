# The program did not compile for Windows

**How it showed.** `make dist` stopped at Windows with `cannot find module or crate swarmcast_server`, and so made none of the packages that come after it. That was so for the last 259 commits of 0.3.

**The cause.** `swarmcast check` took one constant, the path of the HLS playlist, from the server's crate, which is built only on Unix. Nothing in `make test` compiled for Windows.
[Journal 122](122-other-platforms.md) had foreseen that.

**The fix.** The constant is now in `swarmcast_proto::edge`, which both sides use. `make lint` runs `cargo check` for Windows on the program and the library.

**What it cost.** `make lint` now installs MinGW, which a dependency's C code needs, and Rust's library for Windows. The check took 25 s and 115 s of processor time from nothing, on a busy machine.
It compiles and does not link, so a missing symbol would still show only in `make dist`.

**The tests.** That line of `make lint` fails without the fix, and so does `audit/cases/record/windows_build_fails.sh`.
