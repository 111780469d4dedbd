# 680. The audit's encoder dropped the end of a frame

**How it showed.** In one run of `far`, the check that played bytes are the input broke at the origin's pause. The origin said that it had left out 80 damaged bytes.

**The cause.** The fault was the audit's. Its encoder wrote each frame to an unbuffered pipe, and took no notice of how much had been written.
While the origin is paused the pipe fills, and a signal then cuts the waiting write short. The audit starts processes all the time, so signals are common.
The origin's log agrees: the gap runs from the middle of a packet to the start of the next frame.

**The fix.** The encoder writes until the frame has gone. No limit or check has changed.

**The test.** None of its own. A write of 100,000 bytes to a full pipe, beside a thread that starts processes, returned 65,536 at once.
