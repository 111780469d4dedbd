# 980. One viewer resumed late after a slow uplink

This bug is open, though [3305](3305-a-stray-keyframe.md) narrows it.

**How it showed.** In [the check of the promises](../audit/promises/README.md#verdicts) on seed 14, the origin's uplink was slow from 34 to 54 s. One viewer of 48 played again 7.2 s after that, where P32 allows 5.
The others took a median of 1.8 s. It lost nothing that was made after the recovery, but was still 4 s behind at 97 s.

**The likely cause,** from its record alone. It was the only one to play a generation made at 50.0 s. That left just under 4 s of broken video before the keyframe at 54.0 s.
[The earlier fix](350-after-a-slow-uplink.md) jumps to a ready keyframe only after 4 s, which is `LONG_BREAK`, so this viewer waited out each deadline.

**No fix was tried.** A lower limit would give up sooner on video that can still come, so it needs measuring against promise 3.

**The test** is `promises/one_viewer_resumes_late_after_a_slow_uplink.py`, which runs real programs and so shows it only sometimes. Its one run so far did not: the slowest viewer took 3.2 s.
