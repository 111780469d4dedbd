# 1502. Two origins, and one budget for old video

**The problem.** [1442](1442-each-origin-copies-the-window.md) says that only one origin grants leases at a time. Reading the rule showed two cases in which both do, each from the whole budget:

- They are parted. One has live places for 80% of the budget. The other has no live viewers, and gives old video 50%.
- The match is over. Neither is active, so each answers whoever asks, and each may give 75%. That needs no fault at all, since a page keeps to the origin that last answered.

| Design | Judgement |
|---|---|
| The standby refuses whenever it hears the first | Both must agree on who is catching up, or both refuse. Under `serve`, each may be broadcasting a different match. |
| Each always has half | It halves a healthy pair's room, though nearly everyone asks the first. |
| **Each says what it has granted, in its answers to the other's copying. One that hears nothing keeps to its half.** | No new call, and the rule that [live leases](523-two-origins-and-one-budget.md) have. |

Tests on simulated time put an endless crowd at each origin, and add up what could be fetched in ten seconds. After the end that was 150% of the budget. It is now within 75% when they are parted, and within 95% when they hear each other a second late.
Parted, beside 80% of live places, it is within 10%. Parted processes were not tried.

**The price.** An origin cannot tell a death from a split. So until the other is back, old video has at most 25% of the budget on air where it had 50%, and 37% after the end where it had 75%.
