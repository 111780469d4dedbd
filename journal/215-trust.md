# Believe what is delivered

**The problem.** A tracker cannot tell a carrier's NAT from one machine with many ports, so it believed each prefix for about one viewer's upload. `mobile.toml`
served 0.31, and 0.9999 once its viewers had a prefix each. The `campus` family held 7 runs of 40. Meanwhile a claim from a prefix of its own was believed in full and for
ever, so three black holes broke promise 3 for twelve browsers in 36 runs of 48. The rule doubted the honest and trusted the liar.

All figures here are simulated.

## A prefix may feed itself

A lie about upload hurts those who are let in on the strength of it. So a prefix's claims count in full towards its own viewers, and towards others only as far as
before. The tracker names a caller up to two thirds of its parents from its own prefix, and a viewer no longer limits how many it takes from there. The limit on any *other*
prefix stays, so no prefix can surround an outsider.

That served 0.83 of `mobile.toml`. The rest were viewers who upload little, in prefixes that had nothing to spare, beside other prefixes whose surplus was doubted. Nothing
could ever prove that surplus, since nobody was sent to use it. So doubted upload is now **put to the test**: a crowd is let in on it a quarter of the demand at a time,
for as long as nearly no prefix lags. That gave 0.998 to 1.0.

## Only failures are reported

A child tells the tracker of a parent that granted it lanes and sent nothing, or next to nothing. With reports from three prefixes, that viewer's claims stop counting
for a minute, at the tracker and in the origin's choice of whom to seed.

We set aside reports of success, by reasoning: colluders could vouch for each other without limit, and every child would have to report every parent. With failures only,
collusion gains nothing. A prefix may have three reports standing, so liars can discredit no more viewers than they have prefixes. A witness who is accused as often as
the accused does not count, so it gains liars nothing to report first.

**A famine is nobody's fault.** At first a child reported a trickle whenever any one other parent did well. With liars in a tenth of the prefixes the stream came late to everyone,
and 80 honest viewers made 67 reports of each other while they joined. The tracker disbelieved over a quarter of all upload, and queued 16 viewers beside it.
We first blamed the safety margin. Now a trickle counts only while most of the child's parents deliver, and that run has 3 reports.

Two witnesses instead of three made `few-holes.toml` no better: 26 misses of 300, against 21.

## The first seconds, before anyone can report

Reports take about six seconds, and a rush is over by then. Traces of `few-holes.toml` showed two harms in that time. Each black hole claimed ten streams, so viewers with
400 kbit/s were let in. And the origin divided its seeding by claims, so those already watching fell from 34 lanes to under 15.

`few-holes.toml`, 240 seeds (300 where marked), with the mean `served` of `few.toml`, which has no liars:

| | Runs under 0.99 | `served` | `few.toml` |
|---|---|---|---|
| Reports alone | 14 | 0.85 | 0.80 |
| A safety margin of 0.8 for 0.6, and no credit for untried offers (300 seeds) | 21 | 0.84 | 0.74 |
| A margin of 1.3 | 4 | 0.75 | 0.55 |
| Viewers ask the origin for what their parents fail to *deliver*, not only for what they fail to offer | 22 to 44 | 0.83 to 0.85 | |
| A claim under 6 s old has 4 times the variance in the safety margin | 8 | 0.83 | 0.79 |
| The same, 8 times | 1 | 0.77 | 0.77 |
| A new child's claim comes to count in the seeding over 8 s | 18 | 0.85 | 0.80 |
| **4 times the variance, and seeding over 12 s** | **2** | **0.83** | **0.78** |

A wider margin for everyone costs honest swarms dearly. A wider one for untried claims costs little, and next to nothing in a large rush, since the margin grows only as the
square root of the audience. Neither half is enough alone.

That design had a hole: a boast widened the margin by its own size, so liars could keep honest viewers out. What shipped multiplies the whole variance by up to 7, by the *share of
prefixes* that are untried. A liar then has one vote.

With a ladder, that doubt seemed to send early viewers to a lower rendition, so we lessened it there (`85ff4066`). But `holes-ladder` then held 17 runs of 24, where it had held all. The real cause
was a race: a refusal from before a viewer had measured its uplink arrived after, and sent even 8 Mbit/s down. With that mended, the doubt is the same for all.

**Wrong guesses.** We expected asking the origin by delivery to be the cure. But in a short swarm every parent delivers badly, so everyone asked, and the top-ups took the
lanes that the seeding needed. We also expected that starting a newcomer only once its parents had delivered a whole stream would be free. For those with few parents it cut the misses
from 13 of 40 to 2. For everyone it lowered a short `tabs.toml` from 0.9958 to 0.9935, so it applies only where parents are few.

## A tracker that idled while phones waited

With a few liars inside each carrier's prefix, `mobile-liars.toml` served 0.98. Half of all waiting was for a tracker's first answer. The origin ignored any prefix beyond its share once 30% of its
budget was in use, and the liars kept it there.

| A crowded prefix is answered up to | `mobile-liars.toml`: `served` | `liars.toml`: the slowest 1% of joins, s |
|---|---|---|
| 30% of the budget | 0.977 to 0.982 | 3.0, 4.7, 6.1 |
| 40% | 0.991 to 0.996 | 3.8, 4.4, 5.7 |
| 50%, where the tracker counts as overloaded | 0.992, 0.996 | 7.8, 6.6 |
| No limit | 0.995, 0.997 | 8.0, 7.2 |

A larger share for each prefix gave only 0.98, since liars take that too. It is now 43%, the most that the tests of floods allow, and still 30% for callers who have not proved their addresses.
The same limit kept carriers' viewers without a picture after a takeover, when everyone asks for the time at once. It is lifted for the first ten seconds of an origin's run.

## What is left

A liar who delivers just enough to escape a report is not found. Its children still move their lanes elsewhere, by its delivery. With black holes in a fifth of a swarm that is
also short of upload, a rush is slow: the `holes-ladder` family serves about 0.997, and 0.98 at worst.
