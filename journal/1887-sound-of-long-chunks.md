# 1887. The sound of long chunks drifted from the picture

**Found by** the second outside check of 0.5.0, in what [1461](1461-carried-sound-that-drifts.md) left. Chunks of 2 s could follow a clock that was only 470 ppm out.

**The cause.** Each chunk moved by under a millisecond, since Chromium cuts sound that overlaps by more.

**The fix.** A chunk whose sound is said to last longer than it does is given its true durations, in place. The next can then move back by as much, up to 15 ms. Moving forward overlaps nothing. With a card that was 0.5% slow, the sound kept within 22 ms for a minute, in one run.

**What is left.** Only AAC is followed, and chunks of 2 s follow at most 0.75%.

**Tests.** `it_does_so_in_chunks_of_two_seconds_too`, `sound_of_long_chunks_drifts.py`.
