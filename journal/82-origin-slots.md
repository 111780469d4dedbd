# The origin's children are drawn by lot

**The problem.** The origin kept whoever claimed the strongest uplink, and accepted anyone who knew its key. Claims
are capped, so a liar tied with the best and was never displaced. Fifteen that came early left `on_time` at 0.27
([entry 80](80-liars.md)). The origin cannot learn from a child whether it forwards.

## The design

Each prefix has a secret random number, and the slots go to the best draws: weighted sampling without replacement
(Efraimidis and Spirakis). Asking often, or from many ports, draws nothing new.

- The weight is the claimed uplink to the fourth power, up to the audience's upper quartile. So a liar is only as likely to
  win as any strong viewer.
- A prefix's second child draws 100 times worse. It still beats a very weak viewer, which a campus needs.
- A full origin accepts only the prefixes that it has invited.
- If most prefixes play under half of the stream for 5 s while the origin is sending, the lottery is drawn again.

**Not built:** asking a sample of viewers whether each generation arrived, and tracing failures to children. Recoding
hides whose packets they were, and the announcements already say when the stream as a whole is missing.

## Displacing children is the hard part

A fair sample changes as the audience grows. *Tiny* is 600 joins in 6 s at a small origin, with no liars; the mean of three seeds.

| Who may displace a child | Tiny: `served`, `on_time` | `liars.toml`, seed 1: `served`, worst 10 s |
|---|---|---|
| The old rule: a much stronger claim | 0.993, 1.000 | 0.06, 0 |
| Any better draw, at once | **0.747, 0.962** | 0.9999, 1.000 |
| Nobody | 0.989, 1.000 | |
| One that *says* it has watched for 8 s; 5% of children a second | 0.991, 1.000 | **0.932, 0.567** |
| **One that the tracker has known for 15 s; 5% a second** | 0.993, 1.000 | 0.9999, 1.000 |

**Wrong guess:** that a strong newcomer is as good a child as any. It has no children of its own yet, so for some seconds
what it is sent goes nowhere, and in a storm most slots were in that state. A steeper weight made it worse (0.574).

**The cure then reopened the hole.** Age was a claim, so squatters were the only viewers old enough to displace anyone.
It is now the tracker's own record. The wait starts at zero and grows at half the speed of the clock, so the weak viewers who
happen to come first do not keep their slots for long.

**Lagging is no reason to draw again.** A whole swarm lags after a burst or an outage, which is the worst time to change children.

## What is left

Squatters who are most of a young audience hold most slots until it grows. With 15 of them there from the start and 300
viewers coming over 45 s, three seeds serve 0.998 or more, but the median delay is 3.7 to 5.4 s, not 1.6.
