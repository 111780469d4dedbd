# Late plays on a starved machine

## The problem

With six copies of the process tests and a large simulation on one machine, a viewer once logged a
play more than 8 s after its input. A swarm that is short of processor time plays at its greatest
delay, and there everything rested on a margin of 125 ms.

## Where a stall could make a play late

| Step | What was wrong | Now |
|---|---|---|
| In the pipe before the origin runs | Dated by the network thread's first look, however slow the start | The pipe is looked at first of all. What is in it already is recorded, but dated too old to play |
| In the pipe or socket while the input thread waits for the processor | Only stalls of the network thread were noticed, and only over 220 ms | The input thread dates each read by its last look that found nothing |
| In a writer that our stall blocked | Taken for new after 100 ms of silence, though the writer may be starved too | The old date holds for at least three more pauses between deliveries |
| Held by the TS reader, for the rest of a packet or for a keyframe | Dated on release | Dated by its first byte |
| In a file | Dated when read | Dated by its schedule |
| Older than the epoch, at a start or a step to a later one | Rounded up to the epoch's beginning | The clock begins before the input, and a step does not reset it |
| From the origin to the viewer's decision | Nothing: signed time errs late, and the deadline is checked just before the write | |
| A write to a pipe smaller than a generation | It waited for the player | The pipe is enlarged first |
| Between that check and the end of the write | 125 ms of slack | 500 ms |
| From the write to the line in `--events` | The line bore the time at which it got the file's lock | It bears the time at which the write returned |

The lab's real-socket origin shared the first two flaws. It knows when each frame was made, and now says so.

## Seeing it happen

Our first guess was that busy loops would do. They did not: beside 40 or 50 of them on two cores, 14
runs of the old code passed. The scheduler favours a process that has slept, so the viewers have to
starve each other. Ten copies each of the killed-origin and paused-origin tests, with four busy loops,
on two cores, twice over:

| | Runs | With a late play | Timed out | True age, and the age that the viewer believed |
|---|---|---|---|---|
| Before | 40 | 3 | 7 | 9.46 and 7.70 s; 8.07 and 7.53 s; 8.01 and 7.68 s |
| Input dated as above | 40 | 1 | 0 | 8.05 and 8.06 s |
| And 500 ms of slack | 40 | 0 | 4 | |

So there were two causes. The first two plays were among the first generations of a restarted origin,
whose dates were up to 1.8 s later than the encoder's. In the second row the date was right, and the write or its
stamp was held up by at least 187 ms. Before the slack, six whole suites on eight cores also had
late plays in four tests, whose ages we did not record. All the time-outs came on one pair of cores,
which was busier than the others. These are few runs; each row of the first table that changed has a test of its own.

The slack costs little. Over seeds 1 to 4, `club.toml` served the same to four places. Over seeds 1 to 3,
`hostile.toml` served 1.0000 each time before, and 0.9997, 1.0000 and 1.0000 after. It did make the
loss of a keyframe at the origin's return likelier (16 runs of 48 served under 0.98, against 8), so that was mended first.

The audit then found a cost of the early dates: the cutter took a backlog for overdue, and made a generation of
every frame. It now counts from when it got the first byte. Our first mend measured the stream's rate by that
clock too, so that after a 10 s pause manifests claimed 29 Mbit/s and the swarm starved; the audit caught that as well.

Dating by the stream's own clock was passed over again: it errs late whenever the frame that it counts from was late.

## What is left

- No program can check a clock and write in one step. A viewer that is frozen for over 500 ms
  between the two finishes that one write late, and its event says so.
- The origin's clock starts at its own pipe or socket. For SRT and RTMP that is after ffmpeg.

## The other failures under the same load

| Seen | Cause | Now |
|---|---|---|
| A just-expired ticket played | A slow start between reading two clocks, mended earlier | Not seen in 18 overloaded suites |
| Too little shared, or skips, on slow lines | The tests' encoder was starved to 0.6 Mbit/s, then caught up at up to 5.3, which those lines cannot carry | It replays a stream that was encoded beforehand |
| A player found the broadcast over | The test did not wait for ffmpeg to start | It waits |
| No forwarded port | A router that missed the first request was next asked after two minutes | After 2 s, then 4, and so on |
| No port for browsers | `--listen` with port 0 took one that was free for UDP only | It tries TCP too |
| A viewer queued for good in a healthy swarm | Probably uplinks that were measured while starved, and never rose | They are [probed again](11-uplink.md#later) |

Four suites and eight busy loops on eight cores then failed one test of 176, by the last cause. With six
and twelve, on a machine that was already busy, each suite failed four to six: processes took seconds to
start, and viewers skipped. An HLS player also lost pictures there, and we did not find out why.

## Three weaknesses mended on the way

**A stale Admitted could undo a Shed,** and so could a place that another tracker still held. A viewer
that is shed now changes its tokens, and a place is kept for a token, not an address. Ignoring
verdicts for a while would have needed a bound on delay, and there is none.

**A separate tracker was believed about relays.** Not believing it would have cost relays their thick
leases wherever such trackers are used. So a relay shows its pass to its children once a second.

**One liar could keep viewers wary,** since they followed the loudest alarm. They follow the second
loudest now. In six pairs of runs with 650 to 700 viewers and polluters of each kind, `served` was at
worst 0.9996 against 0.9999, and the slowest 1% of generations were ready between 0.2 s sooner and 0.8 s later.
In `hostile.toml`, on one seed, the median delay fell from 3.35 to 2.15 s. Two liars can still do it.
