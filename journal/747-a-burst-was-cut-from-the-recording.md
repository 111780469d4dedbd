# 747. A burst was cut from the recording

**How it showed.** A feed that had long been late and then caught up lost seconds of video, from the recording too. Nothing had been frozen.

**The cause.** Such a feed looks just like [a backlog that was kept through a freeze](741-a-backlog-kept-through-a-freeze.md), and the first fix for that dropped all but 2 s of the gain.
It did so because a long backlog under one date made the stream's rate seem so high that a viewer on a lease lost its place.

**The fix.** Nothing is dropped. The whole race keeps the date of its start, and whatever is dated before the origin noticed it is left out of the rate.
Under a ladder that date is given only after ffmpeg, whose queue drops input that seems 3 s old.

Here are the pictures that were recorded of 3,120, and in brackets those played, in one run each on a busy machine. Before journal 741, all were recorded and played.

| The feed | With the drop | Now |
|---|---|---|
| 6 s behind from its start, and caught up after 10 s | 2,687 (2,687) | 3,120 (3,120) |
| 5 s behind for 38 s, and then caught up | 2,748 (2,748) | 3,120 (3,120) |
| 6 s behind under a ladder, and caught up at twice real time | 2,528 (2,493) | 3,120 (3,060) |
| A file piped in at four times real time, with one wait | 1,756 (1,756) | 3,120 (2,671) |
| `ffmpeg -re` at a constant rate, stopped for 6 s | 3,120 (3,120) | 3,120 (3,091) |

Dating a race from when it was noticed played more of these. But after a real freeze, a backlog at twice real time was then played late for 14 s, and not 0.3 s.

An HLS address or a file that is given to `--input` never passes this rule.

**The cost.** Viewers skip the rest of a race that lasts for more than a few seconds, since all of it has one date. Had the origin been frozen, that would be old video, and it cannot tell.
A true backlog at 1.5 times real time is played late for 9.5 s by the worst viewer, where it was 5.4 s with the drop. The other figures of journal 741 are as they were.

**The tests** are `a_feed_that_catches_up_is_recorded_whole`, in `crates/proto/tests/hostile/viewer_faults.rs`,
`a_burst_is_dated_from_before_it_began_but_not_so_early_that_it_is_dropped`, in `crates/server/src/ingest/backlog.rs`, and `audit/cases/media/burst_is_cut_from_the_recording.py`.
