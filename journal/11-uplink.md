# Finding an uplink that nobody has measured

*The probe still stands. The estimate that follows it was replaced in [entry 90](90-uplink.md).*

**The problem.** Uplinks range from 0.5 to 20 Mbit/s, lose up to half to other traffic at any moment,
and drop 5% of packets whatever is sent. A newcomer must know its own within a second, and must not
fill the household's queue. How the rivals are built is in [entry 10](10-scheduling.md).

## The design

- **A probe at joining.** A train of 5 packets, and one of up to 36 if that was too quick to time. The
  supplier fits a line through the arrivals, so loss only removes points. It costs 0.3% of all bytes.
- **Then delay.** Children report how much later than their quickest packet the latest one came. Bytes
  sent over a stretch, divided by the stretch plus that queue, is a rate that the link has carried.
  It counts as our queue only if three children see it, so one poor downlink harms nobody else.
- **Bursts go 8% faster than the estimate**, which is how it rises.

The median estimate is 0.98 of the true rate, with 80% of viewers between 0.77 and 1.10.

## Rivals

`ramp` has no probe, and grows from 300 kbit/s on useful data. `probe_only` never updates the probe.
`delay_only` ignores sustained loss.

| Scenario | Design | `served` | `on_time` | Join p99, s | Ready p50 / p99, s | Delay p50, s | Dependent / overshoot / late or unplayed | Wire cost | Queue p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| `storm` | shipped | 0.9996 | 1.0000 | 5.98 | 1.06 / 1.82 | 2.21 | 0.2 / 1.7 / 0.6% | 1.223 | 109 |
| `storm` | `ramp` | 0.0020 | 0.3531 | never | never / never | 2.44 | 0.0 / 1.2 / 1.9% | 6.714 | 122 |
| `storm` | `probe_only` | 0.9996 | 1.0000 | 6.12 | 1.14 / 2.08 | 2.42 | 0.2 / 1.8 / 0.7% | 1.246 | 296 |
| `collapse` | shipped | 0.7579 | 0.8040 | 10.67 | 1.56 / never | 4.53 | 0.1 / 1.8 / 5.1% | 1.323 | 289 |
| `collapse` | `probe_only` | 0.5711 | 0.6866 | 9.69 | 2.08 / never | 4.00 | 0.3 / 2.8 / 21.2% | 2.101 | 369 |
| `tight` | shipped | 0.9267 | 0.9984 | never | 1.21 / 4.25 | 3.17 | 0.2 / 1.5 / 1.3% | 1.233 | 146 |
| `tight` | `delay_only` | 0.9278 | 0.9984 | never | 1.22 / 4.16 | 3.23 | 0.2 / 1.5 / 1.2% | 1.235 | 150 |

`ramp` is far worse than it need be: it shares a gain chosen for steady state, and admission takes
every newcomer for weak. But even doubling would need new children at each step, and those take a
round through the tracker each. `probe_only` holds up while there is plenty, at the price of a full
household queue, and fails when links slow down.

## What went wrong

- **"Loss is never congestion" was too strong.** Under tight supply the sum of all estimates climbed to
  2.2 times the truth, while the median stayed right. A child that arrives when the queue is already
  full takes that for the path's own delay and reports none, so a few estimates grew without end.
  The tracker believed them and let in too many: `served` was 0.10. Loss of 15% beyond what the viewer
  sees on its way in now lowers the estimate. With the gain since cut from 15% to 8%, `delay_only` no
  longer runs away in that scenario; the rule stays because nothing else would stop it.
- **One sample of loss was not enough.** With losses in bursts of six it fired by chance. It takes two.
- **Five packets cannot be timed under 50 ms of jitter.** A tenth of viewers thought that they had a
  quarter of their uplink or less. The supplier now returns the fit's error, and a vague result is
  tried again. With this and the last change, `served` in `lossy.toml` went from 0.93 to 0.99.
- **A high gain does not pay.** Under tight supply 15%, 8% and 4% gave a queue p99 of 214, 152 and
  126 ms. Below 8% little more is won, and rises are followed more slowly.

## Later

- **An estimate that is far too low stayed so.** It rises only in bursts of about 150 ms or more, and by
  8% in each. On a starved machine, four viewers in a test came out at a fraction of their uplinks, and kept
  a fifth queued for good. An uplink is now probed again if its probe was vague or its estimate has more
  than halved. Probing again whenever the uplink was in demand and had met no queue cost a little in most
  scenarios, and missed the uplink that is too slow to be in demand.
- **Believing probes down to 46 kbit/s**, and not 154, helped two slow streams a little and a third not at all. But one
  lying supplier could then stop a newcomer from uploading, which a test caught. It was dropped.
- **Pacing 25% faster** after 6 s without a queue moved `served` by 0.005 at most in four scenarios, and was dropped.
- **Short queues are still overrun.** With 20 to 100 ms of buffer under 40 ms of jitter, delay shows nothing, and
  estimates settle 15 to 20% too high. Heeding milder loss cut wire cost there from 1.33 to 1.27, and from 1.70 to
  1.47 on a 500 kbit/s stream. But `served` stayed or fell, by up to 0.02: an overrun link is at least full. It was dropped.
- **An uplink too slim to be timed was probed for ever.** Every viewer now stops after three untimed trains, as tabs already did.
  With 30 of 130 viewers at 50 to 90 kbit/s, the queue's p99 fell from about 550 ms to 110, and wire cost from 1.27 to 1.24.
  At first this left a fast uplink whose trains were merely lost at 153 kbit/s for good. Giving up now counts as a vague probe.

## A hiccup is not a queue

In one audit the machine held every packet up for a tenth of a second. The swarm was full, its delay rose by 1.3 s, and four viewers were shed.
We believe that viewers took the hold-up for their own queues, and cut their estimates by up to 40% together. The simulator does the same when
all packets are held for 0.2 s and the excess then fades over 0.8 s. That change to it is not committed.
Pausing the viewers, which we tried first, showed nothing.

The first column is the audit's crowd with that hiccup, in 30 seeds. The others are means of 15 runs in which upload really runs short.
The rivals in the second and third rows are in `17953d5`.

| | Worst `on_time` with the hiccup | `served` when short | Queue p99 in `tight.toml`, ms |
|---|---|---|---|
| As it was | 0.987 | 0.857 | 153 |
| Shed only if viewers are behind, not just short of lanes | 0.993 | 0.849 | 153 |
| The same, and the first round of a queue cuts by 10% at most | 1.000 | 0.841 | 170 |
| Take any cut of 15% back if the queue drains fast | 1.000 | 0.843 | 209 |
| Only the first such cut in 10 s | 1.000 | 0.005 less than before ¹ | 170 |

¹ On a slightly different set of runs.

Anything that doubts a queue is slower to believe a real one. We ship the last, made stricter: a cut of 25%, after 15 s without one. It too has 1.000 in
the first column. **It is not a cure.** If the excess takes 1.3 s to fade, viewers are still shed: mean `on_time` is 0.980, against 0.939 before.
