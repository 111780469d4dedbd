# 7309. Feeds that only seem late

**The problem.** [Dating by timestamps](1020-dating-by-timestamps.md) left three kinds of feed recorded and never played: a slow clock, long fragments, and a pipe that has paused. The outside check of 0.7.0 counted each as a hang. A feed that really is late must still not pass for fresh.

## A slow clock

It falls behind steadily, and so does a feed whose link is a little too thin.

| Option | Verdict |
|---|---|
| Allow 2% of drift to all | Not built. It would hide 72 s of a true lag in each hour. |
| Date afresh any feed that keeps level | Not built. A full link keeps level too. |
| **Excuse a steady loss only while frames arrive by their timestamps, and not by their sizes** | Chosen. A link with a backlog is never idle, so it cannot deliver a keyframe as promptly as a small picture. |

`SlowClock` fits arrivals against timestamps and against bytes, 10 s at a time. Three periods in a row must have lost the same share, of up to 2%, and timestamps must fit plainly better. Only what those periods lost is excused, so a stall's lag stays.

| Half an hour, on virtual time | Age that is given |
|---|---|
| A clock that is 0.3% to 1.8% slow | Under 1.2 s throughout |
| A link with 99% or 98.5% of the rate, or a slow clock held up for 12 s | Within 1.5 s of the truth |

With real ffmpeg at 1.8% slow, the lag after 100 s was 0.2 s.
Frames of one size, as in padded MPEG-TS, show nothing, so those are not excused. An encoder whose processor falls short by a steady 2% or less would be.

**It was undone.** A tester's check found a link that passes for a slow clock: padded MPEG-TS crosses one that is 1.8% too thin, and a relay strips the padding. Its frames then come by their timestamps. It played 11.3 s late after five minutes, as fresh.
Late video is worse than none, so a slow clock is known issue 1028 again. `SlowClock` is in commit 00e203c4, and `thin_link_before_a_relay_passes_for_a_slow_clock.py` guards the case.

## Long fragments

A fragment's wait is the muxer's delay, which it has had from its start, like any delay within an encoder. So a fragment of MP4 counts as at most 2 s old for its length, [unless it is longer than the first](7320-fragments-that-grew-long.md).
An app played 98 s of 100 in fragments of 7 s. It played none before. By the camera's clock, its oldest picture was 10.8 s old.

## A pipe that has paused

We found no way out. A camera that stood still for 12 s, and a relay that has held live video back by 12 s, write the same bytes at the same times. Only the first may be played.
Hanging up cures both on a socket, since the encoder calls again. Closing a pipe kills its writer and ends the broadcast, and loses the backlog that is the only copy. A new writer's timestamps do end the lag.

**Tests.** `a_link_that_is_slightly_too_thin_is_late_and_so_is_a_slow_clock_that_is_held_up`, and `slow_clock_or_long_fragments_are_never_played.py`.
