# Shedding waits, and how full a swarm can be

## Nobody is shed for what will pass

**The problem.** An encoder that sent 10 Mbit/s for 3 s, on a stream of 2, got 11 of 30 real viewers shed. Uplinks are counted in
lanes, which a burst makes dearer, so for a few seconds the swarm looked short by half. Shedding began at once.

**The change.** A playout buffer absorbs up to 8 s, so a shortage must last that long first. A quarter of prefixes must be
lagging, and a viewer obeys only if it is lagging itself.

| `served`, and viewers shed | A burst, across four continents | 70% of 500 uplinks cut to 0.3 for 30 s |
|---|---|---|
| Shed at once | 0.762, 19 | 0.732, 0.803; 199, 175 |
| After 4 s | 0.832, 0.745; 5, 8 | 0.751, 0.759; 221, 190 |
| **After 8 s** | 0.834, 0.781; 0, 0 | 0.713, 0.765; 223, 185 |

**Waiting costs about 0.03 of `served` when the shortage is real,** and we pay that for never sending anyone away needlessly.

With real processes on one network, the same 30 viewers now play 99.97% and nobody is shed; `crates/lab/tests/simulated/admission.rs` has
that case, a hiccup and a pause of the origin. The burst in the table has long round trips and only 1.5 times the mean rate in
upload. Nobody is shed there, but a tenth or more of the stream is still late.

## A supply of 1.19: we wanted 0.92, and did not get it

The share of declared upload that newcomers may fill was the obvious lever. These are 1,200 viewers for four minutes, with the
final's churn (`scripts/supply-curve.py`, `supply-1.2.toml`), on three seeds whose uplinks differ.

| Share; penalty for lag | `served` | `on_time` | Shed | Median delay, s |
|---|---|---|---|---|
| **0.91; 0.4** | 0.885, 0.878, 0.820 | 0.9999, 1.0000, 1.0000 | 0, 0, 0 | 2.7 |
| 0.93; 0.6 | 0.889, 0.892, 0.836 | **0.986, 0.982**, 0.9998 | 411, 479, 0 | 4.3 |
| 0.97; 0.6 (seeds 1 and 3) | 0.857, 0.811 | **0.904, 0.914** | 650, 581 | 5.8 |

**Wrong guess:** that feedback from lagging viewers would let us run closer to the edge. Runs of two minutes and 600 viewers agreed,
with 0.02 more `served` and an `on_time` of 0.998 even at a share of 1.0. Longer ones did not. Lag shows only when 4 s of buffer have
gone, by which time the queue has been let in, and a swarm that is behind wastes more, so it falls further behind.

Later, with a wire cost of 1.22, we asked again on seeds 1 and 2. A share of 0.91 served 0.890 and 0.880. One of 0.93, with the
penalty left at 0.4, served 0.911 and 0.900 with an `on_time` of 0.999 and 1.2 s more delay. That is tempting, but it broke the third
promise in the table above, and two seeds are too few to say that the edge has moved. We kept 0.91.

**Admission is not what is missing.** The strongest 92% of this audience and the origin have about 1.18 times the bitrate for each of
all the viewers. At a wire cost of 1.24, serving them needs every uplink 97% full, all the time, with nothing left for a keyframe or
a crash. The rest has to come from a lower wire cost.

## Freeloaders

A viewer that uploads nothing says so, and is counted as one stream of demand from the moment that it is admitted. 900 of them,
arriving among 300 others, leave `on_time` at 1.0000, and a fifth of them get in.

Among tabs it was harder, because a tab's upload is slow to come into use. It counts for 8% less, and only after some seconds.
With 300 of 1,040 tabs uploading nothing, nine runs had an `on_time` of 0.989 to 0.999, and seven of them 0.998 or more.

Those who claim upload and then give none are another matter. Once they are most of the prefixes, no statistic of claims is
right: with 400 blackholes and 400 weak viewers joining 300, `on_time` was about 0.5 both before and after.
