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
- **Shipped at first:** open, until two generations within 5 s come polluted by way of honest suppliers. The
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

## When to turn wary, again

That choice was made on one scenario, and drawn ones (`scripts/draw-scenarios.py`) overturned it. Wary pulls are
slow, and with a slow stream or a storm they run into the 8 s limit. So we wrote the attacker that we had only
argued about, `pollute_deniably`, which corrupts all that it does not vouch for, and tried the triggers on both kinds.

| `served`, delay p50 | 7 | 13 | 18 | `club`, 5% `pollute` | `club`, 5% `pollute_deniably` |
|---|---|---|---|---|---|
| Two polluted generations in 5 s (`48073d4`) ¹ | 0.9987, 5.9 s | 0.718, 7.5 s | 0.881, 7.4 s | 0.996, 5.2 s | 0.9998, 3.8 s |
| Never | 0.9989, 2.7 s | 0.969, 4.8 s | 0.967, 3.6 s | 0.967, 2.9 s | 0.384, 7.6 s |
| Much lost to pollution, or a lag of 2.5 s | 0.9988, 4.9 s | 0.632, 7.5 s | 0.922, 3.7 s | 0.996, 5.5 s | 1.0000, 4.1 s |
| **A generation's worth lost a second** | 0.9989, 2.9 s | 0.961, 5.7 s | 0.973, 3.6 s | 0.996, 5.6 s | 0.991, 4.1 s |
| 1.75 times as much | 0.9990, 2.8 s | 0.962, 5.9 s | 0.974, 3.7 s | 0.991, 5.4 s | 0.955, 4.5 s |

¹ In the last column, at the first polluted generation. The bold row is shipped, as a token bucket.

So the fallback is needed, and should wait until mending has become dear. A conviction no longer renews the
alarm either, since a polluter that can be convicted is one that open recoding copes with. In `hostile.toml` the
delay fell from 4.9 to 3.1 s, and the slowest joins from 5.7 to 3.8 s.

That swarm still turned wary after 100 s, though it was doing well. A trace of scenario 7 showed why: viewers who
met a polluter on joining stayed wary for a minute, until they were a tenth of the swarm and set off the rest. The
switch then cost two seconds of picture. So an alarm that suppliers do not share is now brief:

| `served`, with a lone alarm of | 60 s | 20 s | 12 s |
|---|---|---|---|
| Scenario 7, three seeds | 0.980 | 0.9996 | 0.9996 |
| The same with deniable polluters, two seeds | 0.9994 | 0.9993 | 0.983 |

Too brief an alarm cannot spread when it should: 16 s gave 0.977 in the second row, on three seeds. We ship 20 s,
and `hostile.toml` now stays open throughout, with a delay of 2.1 s.

**Left.** Against the deniable polluter, a 1.2 Mbit/s swarm with 8% loss and a small origin serves only about 0.9.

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
