# 4050. A backlog at the start of a source

**How it showed.** An origin lost power for 30 s, and the guide's ffmpeg command kept all of that for it. Viewers then played pictures 27 s old, some of them twice, and reported 4 to 7 s.

**The cause.** [A frame was dated by the frames before it](1020-dating-by-timestamps.md), and a connection's first has none. A race in the first 5 s was excused as an encoder's start, and [the last connection's clock](2601-a-backlog-after-a-reconnection.md) was forgotten in a restart.

**The principle.** No frame arrives before it is made, and that bounds the frames before it as well. Whatever the timestamps gain on our clock, all earlier video was that much older. So a source's video waits until they keep level, and each gain is taken off its dates. That is the same for every kind of input, since it stands between the inputs' threads and the origin, after any ffmpeg.

| Choice | Why |
|---|---|
| A wait of 0.4 s, or a quarter of the gain, up to 2 s | It shows a backlog that comes at 1.4 times real time. A stalled link shows nothing, so its time does not count. |
| A gain of 22% is no backlog | A camera's 30 frames a second that are stamped as 25 were played before, and still are. If its sound gains too, it is a backlog at any rate over 2%, but that shows only after 5 s. |
| Too old is as old as a date gets | Such video need wait no longer, so nothing piles up, and the log still has it. The run's clock begins 9 s early to have room for those dates. |
| What is dated before the last source's end is dropped | It is a repeat. The saved input has it. |
| The saved input gives the last connection's clock | Timestamps that go on are then dated truly from the first frame, however slowly they come. |

## What each step gave

`backlog_at_the_start_plays_as_live.py` has a backlog of 24 s, by RTMP, SRT, UDP and a pipe, with a ladder and with a partner that is down. Each row is one run of all those.

| | Oldest picture played, s |
|---|---|
| Release 0.6 | 24.3 to 25.9 |
| The wait, and dates taken back | 1.5 to 7.4, but 24.9 with a ladder |
| Also the reads before the first picture, and all of a backlog of over 8 s counted as too old | 0.7 to 2.7 |

The picture then came 2.0 to 3.1 s after the backlog's end.

## Wrong guesses

- We expected true dates to be enough. But viewers began at the first keyframe that could be played, and stayed 7 s behind.
- A ladder dates its first pictures by the connection's first read, which has no timestamp. Five of them got through.
- We first dropped whatever was dated before the part before it. A ladder's dates step back when it takes up late sound, and it lost 25 pictures.
- We had hoped to delete the rule for races in mid-stream. It stays: that is a gain of 2% on a clock that was known, and this is one of 22% on a clock that is not.

**The cost.** A source's first picture comes 0.4 s later, and later ones do not. In three runs each, the longest freeze at an SRT encoder's return, which is mpv's on HLS, was 2.6 s before and 2.6 to 2.8 s after. A source whose timestamps always run over 1.3 times too fast, as a pipe with no pacing does, is recorded and not played. The start of a backlog that drains slowly stays a known issue, and the rest is in [the limits](../docs/limits.md#what-no-program-can-tell).
