# Renditions: a swarm for each, and switches at keyframes

**The problem.** A line slower than the stream got nothing, and when upload ran short people were sent away. In `short.toml` the crowd brings upload for
four fifths of the stream, so at best four fifths of it could watch.

## One mesh, or a swarm for each?

A single mesh that carries every rendition sounds as if it would make switching instant. It does not: a viewer's parents carry what *they* watch,
so a switch needs new parents either way. What would make it instant is everybody carrying the lowest rendition too. That adds 22% to everyone's
upload, and in `short.toml` the middle rendition would then need 1.74 Mbit/s from uplinks that have 1.55. We did not build it.

So each rendition is a swarm of its own, with its own epoch, peer table, admission and origin slots. The five promises hold in each for the
reasons that they held before, and a stream with one rendition runs the same code as it did. A viewer holds one **subscription**, and a second while it
switches or [helps](114-sharing-upload.md). The second starts from the first one's clock, cookies, NAT, pass and uplink estimate.

## Switching

- **Up, or by choice:** make before break. The new rendition plays unseen. When the old one reaches a keyframe and the new one is within 0.2 s of it, the
  new one's keyframe is played in its place. Meanwhile the old one eases into the new one's delay, since without that a test showed a pause of 0.84 s.
- **Down, when the line is full or the swarm turns us away:** break before make, since the old stream is what is in the way. Up to one keyframe interval is lost, and reported.
- **Back up after a slow line:** only when packets arrive 2.5 times as fast as the line once allowed, or after 160 s. A blind trial costs a tab a dozen connections.

Renditions are numbered apart, so order across a switch is by the origin's dates, and the lab checks it by frames.

## What went wrong, in order

All on a fifth of `short.toml`, simulated.

| | `served` | `quality` | Early viewers' `quality` |
|---|---|---|---|
| Newcomers go at once to the highest swarm that has room | 0.956 to 0.998 | 0.39 or less | 0.55 |
| They are measured first, so that the strong stay at the top | 0.916 | 0.50 | 0.81 |
| The origin does not resend what its former children passed on | 0.816 | 0.45 | 0.80 |
| Each rendition is paced at its share of the origin's cap | 0.9998 | 0.54 | 0.91 |
| A new subscription prices its uplink by its own rendition, and others help the lowest | 0.9997 | 0.56 | 0.96 |

**The collapses.** In the first three rows a swarm at 80% load would suddenly fall 0.35 s further behind every second, and never recover. We blamed
the pollution alert, then the origin's lottery, then [retransmission](94-acknowledged-seeding.md), which did have a fault but not this one. The origin's egress told the truth: it was at its cap.
All renditions shared one pacer, and a best-effort pull is accepted whenever its own queue is short. So the first rendition in the loop
served pulls with the bandwidth that the last one needed for pushes.

**A rule that we took out.** A viewer with nothing to play for 3 s used to try another rendition. But the usual cause is the origin, so every restart sent the whole
audience down the ladder. Now the origin says which renditions have stopped.

**Thin lines are thin upwards.** We assumed that the downlink decides the rendition. But a tab spends about 180 kbit/s on acknowledging a 2 Mbit/s stream, and the thin lines of
`world-ladder.toml` have 50 to 350. Those below 160 lost their parents as fast as they found them, and never stepped down, since their downlinks were idle. A tab that has stalled now steps down
if its uplink's probe explains why. On 240 viewers with no edge, thin tabs' `served` rose from 0.74 to 0.88, and their `quality` fell from 0.54 to 0.31. What is still lost is a join of about 10 s,
since a dozen DTLS handshakes take seconds on such a line. They also spoil the probe, so most go to the lowest rendition when the middle would do. Probing again later did not help (0.27 to 0.34).

**A crowd that moves together** had nobody to feed it, since a rendition on trial took no children. The uplink now moves as soon as the new one is fed.
