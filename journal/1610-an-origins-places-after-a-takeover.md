# 1610. An origin's places after a takeover

**Neither fix is in 0.5.0.** They are in `64eed8ce`, which was [taken out again](#why-it-was-taken-out). [Journal 2308](2308-places-after-a-takeover.md) brings them back.

In the audit's `ailing` broadcast, [viewers who have only the edge were queued for over 30 s after a takeover](1606-the-audit-on-protocol-2.md#what-is-still-red). We guessed that members of the swarm held their places.

We simulated 20 apps and 5 viewers with no UDP, with that broadcast's frames, cap, loss and budget, and printed every decision on a lease. In the traces that we read with a tracker, no app with UDP held a place. There were two other causes. Both need a separate tracker, and viewers whose leases come from the origin itself, as they do once that tracker has been lost for a while.

## The survivor had no share for them

An origin that cannot hear the other has [half of what was free, and each place whose holder comes to it](523-two-origins-and-one-budget.md). So such a place must be granted before it is in the share. With separate trackers it had to fit in the share first. The survivor had 2.9 Mbit/s of 24, a place took 3.6, and nobody got back in while the other origin stayed away.

A share now says that the other origin is not heard. A place of the last run then need fit only in the whole budget, as it does with no separate tracker. Newcomers, raises and HLS players are judged as before. Raising every share's room for places (not built) would have let raises and newcomers' estimates use that room too.

## They then left the survivor

In a quiet scene a viewer also asks the passive origin, in case that has taken over. When that one was dead, its silence was counted against the active one. The viewer moved to the separate tracker, which refused it for 30 s, while the origin kept its room. Now only requests to the viewer's own tracker count.

## What each gains

This is `served` for the three who came first, on seeds 1 to 6.

| | Apps that end up at the origin, which is lost at 80 s of 150 | Browsers whose tracker is down from 40 to 60 s; the origin is lost at 110 s of 200 |
|---|---|---|
| 0.4.0 | 0.986 to 0.992 | 0.993 to 0.997 |
| Before | 0.53 to 0.62 | 0.70 to 0.97, mean 0.81 |
| The first fix | 0.94 to 0.97, about as with no fault | 0.82 to 0.93, mean 0.86 |
| Both | Not run | 0.84 to 0.99, mean 0.94 |

The two browsers who came later went from a mean of 0.67 to 0.86, and then to 0.99.

We also guessed that a member whom the edge feeds went back to its first choice of tracker. Holding it at the origin gained nothing, and was dropped.

## Why it was taken out

We ran the real broadcast once with both fixes, beside other work, and with the same build in place of the other release. 8 checks were still red, against nine. A viewer with only the edge stood still for 49 s after the second takeover, and one browser waited 165 s to start. So these are not its only causes.

The change also turned a simulated test red: on seed 1000001 of the soak, latecomers were served 0.756, where 0.8 is wanted. Over twelve `NUDGE` draws, `a9a36b9c` gave 0.805 to 0.951, with a mean of 0.88, and this gave 0.756 to 1, with a mean of 0.87.
So that test sits on its limit. It should become a rate over seeds, checked by a second reader, before these fixes go in.

## What is left

- **A fifth place barely fits.** Newcomers may fill about 19 of the 24 Mbit/s, and five places take 18.1, or more with a backlog. One who misses asks ever more seldom. A refusal is remembered for only 6 s, so at the origin its share had often shrunk by the next time. With no fault, one app waited to the end on 1 seed of 9, against none with no separate tracker or in 0.4.0. That may be what befell the browser that was queued throughout.
- **Places move slowly from a lost tracker when the edge is full.** They may take 1.1 times what they had. The first four were raised for a busy scene, and the fifth was refused for 7 s. On 2 seeds of 12 the first three were still served under 0.9. In the one that we looked at, a viewer lost 56 s, from just before the takeover.
- A viewer that moves between two trackers that are both alive is refused on a full edge, until the first has let its place go.
- Simulated apps with no UDP start about 6 s later with a separate tracker. That has not been traced.
