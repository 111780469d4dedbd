# Admission: by the load of the whole swarm

**The problem.** A crowd that brings less than it takes must not harm those already watching, yet the
upload that exists should be used.

## The design

Every viewer tells a tracker its uplink, in lanes. The load is the lanes that all of them need, over
the lanes that they and the origin can carry.

- A newcomer that brings more than it takes is always let in.
- Others are let in below a load of 0.91 (0.86 in the first tables), plus up to 0.05 for strength and for time waited.
- The load is taken as higher when viewers say that they are falling behind, and when they are few,
  since then one slow uplink matters.
- The queue is the viewers that keep asking. Its length follows from the waits handed out, and the
  estimate from the rate of admissions, so the tracker keeps nothing for it. After 30 s with no end in
  sight the answer is a refusal.
- Suppliers lease to newcomers up to 92% of their uplink, and to current viewers up to 95%.
- Above a load of 1.15 (1 in the first tables), with a tenth of viewers starving, the newest weak viewers are shed and told so.

Leaving it to suppliers alone was not built. Uplinks wander, so some supplier always has room, and a
crowd would ratchet its way in until the reserve was gone.

## Rivals

`admit_all` has no admission, and `no_shedding` never sheds. See [entry 10](10-scheduling.md).

| Scenario | Design | `served` | `on_time` | Join p99, s | Ready p50 / p99, s | Delay p50, s | Dependent / overshoot / late or unplayed | Wire cost | Queue p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| `overload` | shipped | 0.4696 (`subscribers` 0.995) | 1.0000 | never | 1.07 / 1.82 | 2.04 | 0.1 / 1.6 / 0.1% | 1.205 | 113 |
| `overload` | `admit_all` | 0.1317 (`subscribers` 0.348) | 0.2566 | never | never / never | 2.20 | 5.6 / 0.8 / 41.5% | 3.013 | 331 |
| `tight` | shipped | 0.9267 | 0.9984 | never | 1.21 / 4.25 | 3.17 | 0.2 / 1.5 / 1.3% | 1.233 | 146 |
| `tight` | `admit_all` | 0.9532 | 0.9979 | 16.36 | 1.57 / 4.99 | 4.92 | 0.1 / 1.3 / 4.3% | 1.266 | 196 |
| `collapse` | shipped | 0.7579 | 0.8040 | 10.67 | 1.56 / never | 4.53 | 0.1 / 1.8 / 5.1% | 1.323 | 289 |
| `collapse` | `no_shedding` | 0.5588 | 0.6837 | 10.26 | 2.29 / never | 3.70 | 0.2 / 1.6 / 22.7% | 1.669 | 297 |

In `tight.toml`, where there is just enough upload for all, admission costs 0.03 of `served` and saves
1.7 s of delay. So the limit is cautious there. In `overload.toml` it is all that keeps the swarm alive.

A shed viewer is still owed its generations, so `on_time` cannot hold when half the supply vanishes.
Shedding keeps the rest watching.

## How close to the limit

With a supply of 1.2:

| Admit below | Leases up to | `served` | `on_time` |
|---|---|---|---|
| 0.82 | 91% | 0.788 | 0.9993 |
| 0.85 | 91% | 0.817 | 0.9986 |
| 0.88 | 91% | 0.841 | 0.9957 |
| 0.86 | 95% | 0.842 | 0.9992 |
| 0.88 | 95% | 0.865 | 0.9990 |

**Wrong guess:** that suppliers need a wide reserve of their own. Holding back 14% only turned
pushes into slower pulls. The margin belongs in admission, where it is shared by all.

We stopped at 0.86, and then added the allowance for small swarms, which costs about 0.03 of `served`
at this size. [The curve](1004-simulated-results-of-0.1-and-0.2.md#served-against-supply) therefore lies well under its
bound between supplies of 1.0 and 1.4. The bound assumes a wire cost of 1.14 and every uplink full all
the time; we pay 1.21 and fill about 85%. The rest absorbs keyframes, cross traffic and churn.

Later work on [where play starts](12-join-storm.md) left `on_time` at 0.9999 at any supply, so we asked again.
A trace at 0.92 showed every class of uplink above 1 Mbit/s sending 91 to 94% of its true rate: there is little
left to find, and the rest of the gap to the bound is wire cost.

| Admit below, and weight of strain | Supply 1.2: `served`, `on_time`, delay | Supply 1.4: `served` | A weak crowd's `served` |
|---|---|---|---|
| 0.86, 0.4 | 0.803, 1.0000, 2.7 s | 0.979 | 0.181 |
| 0.91, 0.4 | 0.849, 1.0000, 3.3 s | 0.996 | 0.226 |
| 0.95, 0.8 | 0.863, 0.9987, 4.0 s | 0.995 | 0.254 |
| 0.98, 0.4 (a longer run) | 0.853, 0.9679, 4.5 s | 0.998 | |

We now ship 0.91 and 0.5, well short of the cliff. With less margin, one boasting address range could tip a full
swarm open, which a test caught; a claim now counts for ten streams at most, and uses up its range's quota twice as fast.

## When to shed

Shedding later used to gain nothing. That changed once [a shortage was shared out](19-arrears.md): more viewers
then say that they are behind, which raises the load, while fewer miss anything. In drawn scenario 112 the swarm
shed 550 viewers as it was already catching up. `served`, as the mean of two seeds:

| Shed above | 112 | 118 | 55 | `collapse` | 70% of uplinks cut to 0.3 for good |
|---|---|---|---|---|---|
| 1 | 0.866 | 0.763 | 0.882 | 0.855 | 0.748 |
| **1.15** | 0.937 | 0.761 | 0.894 | 0.856 | |
| 1.2 | 0.937 | 0.769 | 0.903 | 0.848 | 0.734 |
| 1.3 | 0.937 | 0.783 | 0.910 | 0.849 | |
| 1.3, falling to 1 over 30 s of overload (`89dd7c9`) | 0.937 | 0.743 | 0.905 | 0.837 | 0.727 |
| 1, but more slowly | 0.898 | 0.749 | 0.886 | 0.843 | |
| 1, and the shed go to the head of the queue | 0.878 | 0.763 | 0.872 | 0.852 | |

We expected the falling limit to win, by riding out what is brief and being strict with what lasts. It sheds late *and* deep.
1.15 takes most of the gain and costs `collapse` nothing. Admitting more did not become safe: at a supply of 1.1, a limit
of 0.95 has `on_time` at 0.87.

## What else went wrong

- The first shedding stopped at a load of 0.93, where everyone still starved. Counting strain in the
  load made it go far enough, and `served` in `collapse.toml` rose from 0.59 to 0.73.
- A separate tracker knows nothing of the origin's upload, and shed viewers that the origin could
  carry. Only the origin's tracker sheds now.
- In a tiny swarm a strong newcomer had nobody to probe, and so could never show that it was strong.
  It may now probe the origin.
