# Scarce paths: supply and demand for each class

**The problem.** Upload is ample, but a phone can use only the part that it can reach ([78](78-reachability.md)). The tracker had one
special case for that, which counted the origin as open upload, and gave the origin's slots to phones that could forward to nobody.

## Admission

Everyone can be fed if no set of viewers needs more than the upload that it can reach: Hall's condition. The eight classes are nested, so
only eight sets matter, each being a class and those that reach no more. A set's *load* is its demand over that upload. A newcomer is admitted
if each scarce set that it is in stays under a limit. A current viewer is sent away only above a load of 1, and only if it is starving.

The limit was the real trade-off. These are the phones' figures; the second scenario is `carriers.toml` with a fifth of the crowd:

| Limit | `few-open`, 200 open: `served` | 75 open, three seeds: `served` | `on_time` |
|---|---|---|---|
| 0.65 | 0.780 | 0.15 to 0.19 | 1.000 |
| 0.80 | 0.942 | 0.19 to 0.24 | **0.961** to 1.000 |
| 0.92 | 0.999 | 0.10 to 0.26 | **0.57 to 0.92** |
| `1 − 2.8/√uplinks`, from 0.65 to 0.85 (shipped) | 0.931 | The limit is about 0.65 | |

No one limit suits both: what a few uplinks add up to swings as they leave, and the queue refills every peak. The square root is the
usual form of a safety margin, but its factor rests on these two sizes alone. On later code the 0.931 measured 0.896; the cause was not isolated.

**Wrong guess:** that shedding earlier would steady a class that had lost its parents. When 35% of 150 open viewers left at once, shedding
at 0.1 over the limit sent 79 phones away, for an `on_time` of 0.79; at 0.3 over, about a load of 1, it was 38 and 0.90. That is still a miss.

## Matching

A class of parent is named less to a caller, the more of it is needed by viewers who lack one of the caller's paths. Against equal
weights (`--set reach.least_weight=1`) this gains little: phones' `served` is 0.991 against 0.986 in `few-ipv6`, and no different in
`few-open`, where open parents already make other children give way ([15](15-nat.md)). It stays because nothing else keeps IPv6 parents, and
because the weights also say whom the origin should seed.

It also replaces a rule that sent open viewers to symmetric parents four times as often, though only open viewers can feed those.
Testing a newcomer's NAT no longer counts against an open parent's room, which a hundred newcomers a second would use up.

## The origin

Its slots go only to classes that serve at least half as much of the audience as the widest does, counting each viewer by the weights above.
At first that rule counted whoever *could* connect, and so kept the open viewers. They had come first and held the slots, while giving their upload
to phones: in `carriers.toml` they played everything while the swarm's worst ten seconds fell to 0.94, and to 0.45 at a limit of 0.8. With the
weights it is 1.000 on three seeds. (Other changes were made between those runs, so the cause is inferred.)

In a small audience the origin may be a phone's only path, and a slot is
a quarter of a stream. So it gives a few viewers a whole stream, ahead of the others' shares. With a 10 Mbit/s origin and no open viewer:

| Audience | Before: phones' `served`, `on_time` | Now |
|---|---|---|
| 24 homes and 12 phones, native | 0.00, **0.09 to 0.29** | 0.09, 1.00 |
| The same in tabs | 0.02 to 0.08, **0.28 to 0.42** | 0.09, 1.00 |
| 4 phones alone, native | 1.00, 1.00 | **0.75**, 1.00 |

The last row is the price of keeping a stream for a swarm that may yet come. Without that, the first four phones would lock out ten thousand homes.

**What failed.** With a stream and a half left for seeding, one swarm of tabs fell to 0.52, and native ones wasted a quarter of what they received; two
streams are kept now. A phone that began to play before there was any peer to test its NAT with lost its slot before it knew, in one
seed of five; such a viewer now keeps its stream until it is tested. And since anyone can claim to be a phone, a large origin gives them a quarter at most.
