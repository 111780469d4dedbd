# 5053. A lag that viewers can see

**The problem.** Where [nothing shows a standby's lag](4753-comparing-a-feed-with-the-log.md#when-nothing-shows-the-lag), a takeover skips 30 s. Release 0.6 skipped 8 s, and could repeat video.

**Both cannot be had without evidence.** Take two encoders whose video cannot be compared. With a lag of 2 s and with one of 14 s, the standby and its viewers are given things that they cannot tell apart, so they must skip alike. A skip of 8 s repeats video in the second.

| Evidence | Verdict |
|---|---|
| `--max-feed-lag`, where nothing contradicts it | Not taken. A wrong value repeats video. |
| Timestamps that go on from the origin's | Not built. Two encoders that one script starts have those, whatever the delay before them. |
| An earlier match by name, across a standstill | Not built. The origin's encoder may have changed meanwhile. |
| **A keyframe that the viewer has played, and that the standby brings again** | Built. Its two dates give the lag. |

Viewers already knew such a keyframe by its name, but went on to wait 30 s. With one encoder and a standby that has never heard the origin, they now wait for the lag and a keyframe. That was tested with lags of 1.2 to 15 s, and three tests have the waits of release 0.6 again.

## What still skips 30 s

- A standby that has never heard the origin, and is under about a second behind it or was started after its death. It brings no keyframe that was played. Six runs with lags of 0 and 0.3 s all waited.
- Unlike encoders that cannot be decoded, a slate, and an encoder's first seconds.

The first could be had where the origin is alive. Viewers could show a new standby the origin's manifests, so that it would stand by and learn the names. They show only later runs today.
