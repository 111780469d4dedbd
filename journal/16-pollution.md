# Pollution: recode freely, and turn wary when attacked

**The problem.** A hash keeps bad bytes off the screen. But a viewer that recodes unverified packets
spreads one bad packet into all that it sends, and cannot be blamed for it.

## What all three designs share

- **Mending.** When a hash fails, the viewer sends a holder a secret seed, and gets back 256 bytes of
  inner products with the true blocks. That shows which packets are bad. Errors that spread from a few
  packets cancel out among them, so r errors cost r packets and not the generation.
- **Proof.** A packet says whether its sender had verified the generation. If it did, and the true
  generation contradicts the packet, the sender is shunned. A digest alone convicts nobody, so a lying
  one costs only packets, and an honest forwarder is never shunned.
- **Probation.** Once a viewer has seen a bad hash, it passes on a new supplier's packets only after
  they have been part of a verified generation.

## The designs

- **`open`** always recodes unverified packets.
- **`pull`** only ever passes on verified generations.
- **Shipped:** open, until two generations within 5 s come polluted by way of honest suppliers. The
  viewer then turns wary, which is `pull`. The alarm spreads to children, and dies away in a minute
  unless convictions renew it.

See [entry 10](10-scheduling.md) for how they are built. Commitments that check every packet were not
built: they would cost about a tenth more bytes in peace too.

| Scenario | Design | `served` | `on_time` | Join p99, s | Ready p50 / p99, s | Delay p50, s | Dependent / overshoot / late or unplayed | Wire cost | Queue p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| `calm` | shipped | 1.0000 | 1.0000 | 3.21 | 0.90 / 1.62 | 1.94 | 0.1 / 1.7 / 0.4% | 1.219 | 102 |
| `calm` | `pull` | 0.9999 | 1.0000 | 3.51 | 2.15 / 3.78 | 3.85 | 0.0 / 1.5 / 0.3% | 1.237 | 124 |
| `attack` | shipped | 0.9998 | 1.0000 | 6.21 | 2.35 / 4.10 | 4.26 | 0.0 / 1.4 / 0.3% | 1.285 | 121 |
| `attack` | `open` | 0.9992 | 1.0000 | 8.05 | 0.99 / 1.99 | 2.16 | 0.1 / 1.7 / 0.5% | 1.281 | 104 |
| `attack` | `pull` | 0.9999 | 1.0000 | 5.29 | 2.38 / 4.01 | 4.31 | 0.0 / 1.4 / 0.3% | 1.285 | 119 |

In peace the shipped design is `open`, at under half the delay of `pull`. Under attack it is `pull`.

**The surprise was how well `open` stands up**, with far less delay. We ship the fallback all the same.
It serves more, and its slowest joins are quicker. And `open` does well partly because the lab's sly
polluter sometimes vouches for a bad packet and is caught; one that never did could go on for ever.

## Making the fallback work

Pulling alone at first delivered 52% of generations. Three things were wrong, all at the origin:

| Change | `on_time` | Ready p50 |
|---|---|---|
| Newest generation first, and no generation more than its share of a supplier | 0.875 | 4.8 s |
| A pull is taken whole or declined, so that somebody completes | 0.984 | 3.6 s |
| The origin pushes whole generations to its children by turns | 1.000 | 2.05 s |

We blamed the gossip for the first two rounds. Timing each generation's first copy showed that it took
1 to 4 s just to leave the origin, which was busy giving old generations to children that could have
had them from each other. Letting weak viewers wait for a second holder saves another 0.2 s.

At first each viewer turned wary by itself. Half-wary meshes served neither half, hence the alarm. One
liar could keep it up, until [entry 23](23-late-plays.md).

## Blackholes and hogs

A supplier gets one pull at a time and a thin lease until it has delivered, and is dropped for poor
delivery. With 6% blackholes `served` stays at 0.999, but the median join doubles to 2.6 s: their
adverts look the best, and the tracker cannot tell.

A hundred hogs among 1,500 viewers first brought `served` to 0.009, since each could draw half a stream
from each of two dozen suppliers. Now a child's pulls are rationed by its lease, and every status says
how much it may ask for. Asking for more runs up a debt. A child in debt gets one lane, no pulls and no
seat at the origin, and its word on delay is ignored. Fifteen hogs in `club.toml` now leave `served`
at 0.998 or more on three seeds, and cost 6% more bytes.
