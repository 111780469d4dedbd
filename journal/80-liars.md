# Liars: what each could do, and the rule against them

**The problem.** Keys, ports and numbers in messages are free, and the first design believed several of them. Real
processes showed three attacks: 3 viewers of 300 who misreport loss brought `on_time` to 0.90; three addresses that
invented starving viewers turned every newcomer away; and five prefixes that sat in the origin's slots blacked out the swarm.

**The rule.** No claim buys anything. An attacker's influence should be about its share of IP prefixes (/24 or /48),
whichever transport it uses.

## The harm, before and after

Four behaviours went into the lab first (`2da5227`). Here 15 liars join 300 viewers, with the final's churn, for 70 s on
one seed. *Ample* uplinks are 0.5 to 20 Mbit/s, and *tight* ones 0.9 to 8.3, where an eighth of the audience must queue anyway.

| Liars | Uplinks | `served`, `on_time`, shed at `2da5227` | At `bdfbe54` |
|---|---|---|---|
| None | Ample | 1.000, 1.000, 0 | 1.000, 1.000, 0 |
| `lie_feedback` | Ample | **0.203, 0.271, 186** | 1.000, 1.000, 0 |
| `squat`, from the first 3 s | Ample | **0.152, 0.268**, 0 | 1.000, 1.000, 0 |
| `squat`, from second 15 | Ample | 1.000, 1.000, 0 | |
| `lie_capacity` | Ample | 0.999, 1.000, 0; join p99 6.6 s for 3.2 | |
| None | Tight | 0.862, 1.000, 0 | 0.879, 1.000, 0 |
| `lie_capacity` | Tight | 0.822, 1.000, 0 | 0.763, 0.997, 0 |
| `lie_random` | Tight | **0.693, 0.927, 66** | **0.546, 0.888**, 0 |

`liars.toml` has all four. With only the feedback mended (`3b9d44e`) it served 0.06 on two seeds. At `bdfbe54`:

| Seed | `served` | `on_time` | Worst 10 s | Join p99, s | Shed |
|---|---|---|---|---|---|
| 1 | 0.9999 | 1.0000 | 1.0000 | 3.8 | 0 |
| 2 | 0.9998 | 1.0000 | 0.9995 | 5.9 | 0 |
| 3 | 0.9996 | 1.0000 | 0.9985 | 6.1 | 0 |

`make audit` runs the same attackers against real processes (`swarmcast-lab attack`), so they cannot fall behind the wire
format. Before, `false_demand` kept all ten newcomers out, and `squatters` left viewers 75% of the stream.

## What each needed

- **Feedback** is scaled down to what the child was sent. Each prefix has one vote, and loss is a winsorised mean of the votes.
  Relays already worked much like that.
- **Invented viewers:** [entry 81](81-admission-by-prefix.md).
- **Squatters:** [entry 82](82-origin-slots.md).
- **A browser's prefix** was a hash of its real one, so each attacker had two. Now it is the real one.

## It broke again

After new estimators and a new repair had come in, `liars.toml` served only 0.75 to 0.92, although no single behaviour did any harm
in the small runs. We did not find one commit to blame. The swarm had no margin, for two reasons that had been there all along.

- **The liars' flood took a third of the origin's cap,** as answers. That left nine slots for the lottery, and honest newcomers' first
  requests were ignored with the flood's. A prefix beyond its fair share is now answered only while the tracker is under 30% busy.
- **One child that said it could reach few parents made its parent hold everyone else to 55% of the uplink.** The room kept is now in
  proportion to how many say so. `carriers.toml` (0.722) and `homes.toml` (1.000) are as they were. It rescued one of three seeds of the
  first minute, but not the whole scenario.

| `liars.toml`, three seeds | `served` | Join p99, s | Median delay, s |
|---|---|---|---|
| With the second mend only, and [better discovery](96-one-websocket.md) | 0.9986, 0.9984, 0.9965 | 9.3, 9.8, 10.2 | 2.7, 2.8, 5.6 |
| With both | 0.9993, 0.9979, 0.9987 | 3.5, 5.1, 7.3 | 1.8 |
| **And two counters for each prefix,** so that none is silenced for sharing one with a liar | 1.0000, 0.9999, 0.9997 | 3.3, 5.8, 7.0 | 1.8 |

The last row meets every expectation, with an `on_time` of 1.0000 and nobody shed.

## Wrong guesses, and what is left

- **Our first squatters did no harm,** in the lab or the audit. They came late, to an origin whose children were all strong,
  and so were never told its key. An attack that is understood can still be too weak: each must be seen to break the old code.
- **Half of one attacker's identities starving, and half boasting,** cancel out once a prefix is summed. Each attacker now does one or the other.
- **Two rows above got worse.** The invented viewers of `lie_capacity` also ask for parents and offer themselves as parents,
  which wastes dials in a swarm that has none to spare.
- **`lie_random` in a tight swarm is not mended.** We took it for invented upload, but none of six settings of admission lifted
  `on_time` above 0.94 on any of three seeds. Garbled packets are also pollution, and we suspect the cost of
  [verifying before forwarding](16-pollution.md), but have not shown it.
