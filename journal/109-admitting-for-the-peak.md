# Admitting for the peak

**The problem.** Lanes are priced at the stream's present rate. In a quiet passage of a match, a swarm that is short of upload therefore seemed to have room, and filled it.
At the next busy passage everybody skipped, which promise 4 forbids. Tabs suffered most, since they take seconds to find another parent.

This is admission control for a variable bit rate, and the usual answer is an *effective bandwidth* between the mean and the peak. The origin keeps the mean and the variance of
its rate over about a minute. A newcomer must fit at the mean plus one standard deviation. While the rate varies at all, browsers also widen the safety margin, which shrinks
with the square root of the audience. A stream of constant rate is admitted as before.

Two simulated swarms of 90 tabs that are short of upload, with a real match's swing and 30% crashing each minute; 12 seeds each.

| | First: `served` | `on_time` | Runs under 0.99 | Second: `served` | `on_time` | Runs under 0.99 |
|---|---|---|---|---|---|---|
| At the present rate | 0.73 | 0.933 | 6 | 0.74 | 0.932 | 7 |
| At the mean and one deviation | 0.67 | 0.954 | 5 | 0.70 | 0.950 | 6 |
| That, and a margin of 1.4 / √N for 0.8 | 0.60 | 0.995 | 1 | 0.64 | 0.983 | 5 |
| **That, with 1.7 / √N** | 0.56 | 0.999 | 1 | 0.60 | 0.985 | 3, the worst 0.88 |
| That, at one and a half deviations | 0.51 | 1.000 | 0 | 0.57 | 0.992 | 2 |

Every row buys `on_time` with `served`, and there is no knee. We stopped where one more step costs 0.04 of `served` for under 0.01 of `on_time`.

**No setting makes it certain.** A match's busiest eight seconds are 1.76 times its mean, and a swarm that is a minute old has not seen them. To be safe from those, nearly half of
those who fit would have to wait all the time. The remedy is the broadcaster's: a constant bit rate, as the guide asks for, or a ladder to step down.
