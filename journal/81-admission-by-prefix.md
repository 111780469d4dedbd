# Admission when one prefix may be a liar or a carrier

**The problem.** Admission summed what viewers said ([entry 14](14-admission.md)), and gave each prefix 3 places plus 2%.
That was too many for a liar: three addresses kept all newcomers out of a swarm of 60. It was too few for a carrier's NAT,
whose viewers beyond the limit took the stream and were not counted. 600 weak viewers in two prefixes took those already
watching down to an `on_time` of 0.56. A tracker cannot tell the two apart by anything that they say.

## The design

It can tell them apart by their effect: real viewers use up other people's room, and invented ones do not.

- **Each prefix is summed, and the sum is split.** Its upload pays for its own viewers. Of what is left over, a surplus is
  *believed* up to 1.5 times the 90th percentile, and a deficit up to one viewer's. The rest is *doubted*.
- **Declared spare upload is therefore a range,** from believing all doubted demand to believing all doubted upload. With no crowded
  prefixes it is one number, as before. It is immediate, which a flash crowd needs.
- **Measured spare upload picks the point in the range.** It is the median, over prefixes, of the share of an uplink that is
  still free, less what was admitted too lately to show.
- **Shares, such as who is lagging, have one vote for each prefix.** They come from a rotating sample of 4,096, so a
  million viewers cost no more than that.

## What a carrier's crowd needed besides

*Weak* is 600 viewers with 0.3 to 1 Mbit/s, in two prefixes, joining 300. *Ordinary* is 600 with the usual uplinks, in two
prefixes, joining 200. Each row adds to the last; `on_time`, on two or three seeds. Other parts of the core changed between rows.

| | Weak | Ordinary |
|---|---|---|
| Before | 0.42, 0.42 | 0.34, 0.34 |
| Believed and doubted sums | 0.80, 0.83 | 0.33, 0.33 |
| A prefix's limit counts only those on offer now | 1.000, 0.999 | 0.56, 0.60 |
| One prefix can meet 20% of the demand | | 0.77, 0.83 |
| 10% | 0.991, 1.000 | 0.79 to 0.99 |
| **A crowded prefix may take only 4% beyond the measured room** | 0.998, 1.000, 1.000 | 1.000, 1.000, 1.000 |
| The same with nothing beyond it | 1.000, at 0.05 less `served` | 1.000, at 0.04 less |

The limit on offers is what keeps a liar's invented parents out of the draw. When it counted every viewer that had once been
offered, a carrier's few listed viewers filled up and the rest of its upload was never found.

**The price.** In *Ordinary* there is upload for everyone, yet `served` is 0.55. A viewer takes at most three parents from one
prefix, so that nobody can surround it, and two prefixes cannot then carry three quarters of an audience. Those who cannot be
carried now queue, where before everyone starved.

## What lost

**Holding every newcomer to the measured room,** and not only those from crowded prefixes. It is simpler, and would see any
upload that is declared but not there. But room is measured seconds late, and is always near zero in a swarm that is merely full.

| Held to the measured room | `tight.toml`: `served`; join p99, s | `storm.toml`: join p99, s |
|---|---|---|
| Nobody | 0.979, 0.995, 0.984; 9 to 15 | 4.7, 3.7, 3.3 |
| Everyone, with 4% beyond | 0.952, 0.972, 0.963; 25 to 32 | 5.7, 4.7, 3.7 |
| The same, and strong newcomers offset weak ones | 0.976, 0.988, 0.980; 16 to 22 | 5.0, 4.9, 4.2 |
| **Crowded prefixes only** ¹ | 0.985, 0.996, 0.992; 9 to 10 | 3.7, 3.7, 3.3 |

¹ With 0.93 of declared upload open to newcomers; the middle rows had 0.95, and the first 0.91, which [we ship](83-shedding-and-supply.md).

**Counting a tab's upload from its first announcement,** in place of averaging the swarm's upload over 1.5 s. A tab announces
long before anyone has a channel to it: `tab-storm.toml` fell from 1.000 to 0.96, and the average came back.
