# 04: The drivers

## The problem

The core does no I/O. Something has to give it sockets, a clock, input and players, for at most 2% of a core and
30 MB in a viewer, and must never let a disk, a terminal or a player delay forwarding. The lab has to run the
same loop over emulated links.

## Threads, not an async runtime

A node has one socket and one timer, so its loop is: wait, read a batch, call the core, send. `Driver` is that
loop, generic over the role and over a `Socket` of three methods. Everything that can block has a thread behind a
bounded queue: the input, the log, each player, and standard error too. Tokio was not tried; files, pipes and
`fsync` would have needed threads under it as well.

The clock is `CLOCK_BOOTTIME`, read again before every call into the core. Timeouts do not run during suspend,
so no wait is longer than 200 ms. A real suspend has not been tested; `SIGSTOP` has.

## Batches

Time to send and receive one datagram of 1,252 bytes over loopback, on one thread, over three runs on a busy machine:

| Datagrams in a row to one address | `send_to` and `recv_from` | quinn-udp: segmentation offload, `recvmmsg` |
|---|---|---|
| 1 | 1.6–1.8 µs | 2.2–2.7 µs |
| 4 | 1.6 µs | 0.6–0.7 µs |
| 32 | 1.5–1.8 µs | 0.2 µs |

Batching loses on lone datagrams, and wins from a few in a row. Either is about 0.1% of a core at a viewer's
rates, so it is there for the origin and for floods. Loopback flatters it, since a run is never split at all.

`scripts/footprint.sh` runs 30 viewers at 2 Mbit/s. In one run, with the machine overloaded, a viewer took
0.94% of a core on average and 1.36% at most, and 6.5 MB. The origin, capped at 12 Mbit/s, took 3.0% and 6.7 MB.

## Where a player can start

A player needs the program tables and then a keyframe, and we may not insert a byte. So the mark goes on the
tables, and packets are held from there until the next video frame shows what it is. ffmpeg writes tables straight
before each keyframe, which makes the hold shorter than a frame. Other muxers write them on a timer; once a
keyframe is seen adrift of its tables, packets are held from one set of tables to the next, at the cost of that
much delay. The random access flag counts only on the video stream, since audio carries it too, and
sequence headers stand in for it when it is missing.

On 20 s each of H.264, H.265 and MPEG-2 from ffmpeg, the reader marked 20 starts where ffprobe counts 20
keyframes, at over 1 GB/s. Muxers on a timer are tested only with hand-made packets.

## A player that stops reading

| Option | Verdict |
|---|---|
| A blocking write on its own thread | It finishes whenever the player wakes, with old video |
| Small writes, each checked against the deadline | Leaves half a generation in the output |
| Wait until the whole generation fits, then write it | Chosen: whole and on time, or not at all |

After a miss the player rejoins at a keyframe that is under a second out of playout. From the head of its queue
it would stay nearly 8 s behind, and miss again at the next hiccup. What the kernel had already accepted cannot be
taken back: up to 64 kB in a pipe, and the socket buffers of an HTTP player.

## Signals

`SIGINT` and `SIGTERM` stop an origin without ending the broadcast, because that is how it is restarted. Only
the end of the input tells viewers to leave.

## What real processes found

The first core did not survive the demo: all 30 viewers played at 5 s, and none at 15 s. The origin had sent
75,690 refusals of pulls in 11 s, since on loopback a refused viewer asks again at once. I took that for the cause,
and was wrong: with a back-off the refusals fell to 11,217 in 16 s and nobody played. The simulator showed the
same collapse for 30 viewers that arrive together, with 37–67% of packets dependent. It went away once pushes were
held until they mix and newcomers uploaded sooner. The same tests then found that with exactly one separate
tracker nobody was ever admitted.
