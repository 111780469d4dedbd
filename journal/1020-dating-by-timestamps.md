# 1020. Dating by timestamps

**How it showed.** An encoder's link nearly stalled for 12 s. Viewers then played video up to 12.7 s old, reported under 2 s, and `check` passed.

**The cause.** Video was dated by its arrival. Timestamps counted only after a stall of the origin's own, and even then a writer was believed again after 3 or 15 s
([345](345-an-encoder-after-the-origins-pause.md), [584](584-a-backlog-that-shrinks-slowly.md)).

**The principle.** A frame cannot arrive before it is made. So each was made no later than the one before, plus the step between their timestamps, and no later than now:

```text
made = min(now, made + step × 1.0015)
```

That replaces the backlog's beginning, its three ways of ending and their five constants, and the memory of a thousand readings. Who stalled no longer matters.

| Choice | Why |
|---|---|
| 0.15% for drift | It covers 29.97 frames a second stamped as 30. A lag of over 8 s gets none, or one of 12 s would pass for playable within an hour. |
| A date is `made` + 0.3 s, or the arrival if that is earlier | A healthy feed is dated exactly as before, whatever its B-frames. Viewers stop more than that short of the bound. |
| Each track of sound has a clock too | Sound over a still picture would otherwise grow old. Tracks also jump at different moments. |
| Bytes keep their arrival until they leave the ingest | ffmpeg's queue drops what seems to have waited 3 s, and the warning of bursts must see arrivals. |
| Timestamps that go back keep a connection's lag, and end a pipe's | A looped backlog must not become new. But we never hang up on a pipe, so a new writer is its only cure. |

**A feed that keeps gaining** on its best has not yet shown how old it is, so it keeps the date at which that began. That is what is left of [the rule on races](741-a-backlog-kept-through-a-freeze.md).
It used to need a gain of a third of real time, since an honest feed that caught up looked the same once its best lead had been forgotten. Now that is remembered, 2% will do.

| After a freeze of 20 s with all clocks, the backlog comes at | Played late, by journals 741 and 747 | Now |
|---|---|---|
| 1.2 times real time | 75 s | 2.5 s |
| 1.5 times | 9.5 s | 0.7 s |
| 2 times | 0.3 s | None |

## Hanging up

An encoder that stood still and one whose link has nothing to spare send the same bytes at the same times. Both are now taken to be late, and hanging up cures both.
It costs the backlog, so it waits until the origin has pushed nothing for 10 s, and the pace would not make it playable in a minute. Time in which the input waited for us does not count.
A UDP sender would not notice, and its backlog would pass for a new encoder's, so it is treated as a pipe.

We first took the pace over the whole 10 s. That hung up on both encoders whose links had recovered a few seconds before. It is now taken from the worst lag in the period.

## Dates that run behind the clock

We had guessed that the core would need no change. But it took an old date for a feed that had stopped: a standby kept nothing for a takeover, the scene's rate read zero, and the origin counted as off the air.
A viewer also waits for input since it read the clock, so one on a lease missed a takeover's limit by waiting out the lag. All four now allow for the lag, which is zero where input is dated on arrival.
The last also ends [the skip at a takeover under a slow ladder](961-what-the-wait-for-input-costs.md). Its price is that frames which ffmpeg puts out just after a freeze count as new input.

In the protocol's rig, with a steady lag, those who watch play on up to 7.0 s, and newcomers start up to 4.8 s.

## The cost

The first frame of a fragment is now as old as the fragment is long. That is true, but a source with fragments of 6 s or more used to be played and now is not.
A pipe that pauses, with no gap in its timestamps and no catching up, stays that much behind.

## What is left

- A delay that is there from a connection's first frame shows in no timestamp. Only a timecode could show it.
- After a freeze with all clocks, a backlog looks like a healthy feed until it has gained 0.5 s. One that gains under 2% always does.
- A steady lag of under 8 s is put down to drift at 5.4 s an hour.

**The tests** are in `other_clock.rs`, `crates/server/src/ingest/dating` and `crates/proto/tests/hostile/late_feeds.rs`. The case is `media/slow_encoder_link_plays_old_video.py`.
`fault_sequences.rs` now also runs at the default bound of 8 s, with lags that arise after a connection's first frame. Lags from the first frame keep their bound of 6 s.
