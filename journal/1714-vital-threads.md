# 1714. A dead thread left a server half alive

Found by the outside check of 0.5.0, D3. It was only read, and no input is known to cause it.

**Cause.** A panic ended only its own thread.

**Fix.** One in the input's writer, an encoders' listener, the archive, the mirror or the pair's caller ends the process.

**Test.** `a_panic_ends_the_process`.

**Cost.** Under `serve`, all matches then change server.
