# 157. Lines that slow down, recover, or only just suffice

[The audit](155-auditing-match-day.md) slows five homes and a tab to 1 Mbit/s for 25 s, under renditions of 2, 1 and 0.5 Mbit/s.

## A line that only just carries a rendition

A home that was in the middle rendition stayed there, 7 s behind, and lost half of it. Viewers stepped down only below 0.85 times the rate, but a line needs about 1.15 to make up for losses.
In the lab, twelve viewers under a top rendition of 2 Mbit/s, as `on_time` / `served`, the mean of four seeds:

| Step down | 2.45 to 2.8 Mbit/s | 2.45 to 3.3, with TCP half the time | 3.3 to 8, with TCP |
|---|---|---|---|
| Below 0.85, as it was | 0.943 / 0.849 | 0.842 / 0.717 | 1.000 / 0.991 |
| Also below 1.25 once 2.5 s behind (`fc2fd55`) | 0.885 / 0.877 | | |
| Below 1.15 (`9246c6c`) | 0.986 / 0.954 | 0.925 / 0.907 | 0.990 / 0.981 |
| **Below 1.15 only while the line stays full** | 0.972 / 0.895 | 0.910 / 0.867 | 1.000 / 0.991 |

By lag is too late: the video is lost by then. A plain 1.15 looked best, until the real run. At a sudden fall the estimate still holds what the line carried before, so it
triggered at once, chose the middle rendition, and had to step again. That lost up to 5.5 s, where 1.3 had been usual. The last row has neither that fault nor the cost to fast lines.
**These lines still miss promise 3.** They need the estimate to be right before the first choice, and it is not.

## A line that recovers

Homes stayed in the lowest rendition for 40 s to over 190 s after their lines had recovered. Recovery was known by a train of twelve packets, and a generation of 0.5 Mbit/s has about eight.
After that, a move up was still left to chance, which is meant to keep a crowd from moving as one.

An app whose line has fallen now tries what it had before after 10 s, then 20, and so on, and at once if there is room. They were back 9 to 17 s after the recovery.

For tabs we took this out again. A trial on a line that was still slow froze the picture for 3.0 s, and for 2.2 s with no quick start from the edge. A soft picture is better than that, so a tab can still take three minutes.

## A rendition that stops

Viewers with only the edge left it 6 to 12 s later, and a tab stood still for 8 to 11 s. Only a tracker's answer says that it has stopped, and they had been told to ask rarely. A 404 now makes them ask.
In the next run the tab stood still for 2.1 s. The apps were no quicker, and we do not know why.

## An edge that fails

In one run of the audit a tab with no UDP came back 18.5 s after its edge had stopped lying, where 10 are allowed. An app's log showed how that can be. After 4 s with nothing it said that it had no path,
and 2 s later it stepped down, as if its swarm had turned it away. That gave up its lease, and it had to wait for another like any newcomer. A viewer whose fetches fail outright now stays for 10 s,
after which a lighter stream may fit through the origin's own port. With seven such viewers on a nearly full budget and three faults of 8 s, in three runs, 11 of 63 returns took over 7 s before, and one after.
That one had stepped down for another reason, and waited 24 s. **A change of rendition still loses a viewer its place in a full budget.**

## A line that falls at a takeover

A viewer whose line halves at the very moment at which its origin, the edge and 30% of the audience are lost stood still for 2.2 to 4.9 s in seven runs. The audit allows 3.
It must find the new epoch, then see that its line is full, and then call new parents, one after another. We took that for the whole cause. Then we ran that minute alone, with every viewer's log:

- **The standby said that renditions had stopped.** They begin an epoch one by one, and one with no generation in it yet counted as stopped. Viewers ask for loads just then.
  So for a second some had nowhere to step down to, and those of a lower rendition were sent *up* to the top one. Each rendition now has two seconds to begin.
- **A viewer with nothing left to play still waited to be sure:** for a second full interval, and for 2.5 s after it had given up carrying another rendition.
  One that has few parents left gets too few packets for that. Two stood still for 7.8 and 13.8 s. It now acts on the first.

| Longest standstill of an app, in each run | Seconds |
|---|---|
| Before | 2.0, 2.9, 3.6, 13.8 |
| Acting on the first full interval | 1.9, 2.0, 2.6, 2.8, 3.1, 3.1 |
| With all of these | 1.9, 1.9, 2.1, 2.1, 2.5, 3.4 |

In the lab, 60 viewers through a takeover get 0.02 less `quality` at most, over ten seeds, since none is sent up any more. `on_time` is the same.
In three whole broadcasts afterwards the longest was 2.4, 2.4 and 3.1 s, so we went through the logs again. From the fall, a viewer took 1.6 s to see it in the new epoch, 0.3 s to be named
parents, 0.3 s to connect, and 0.7 to 1.7 s to get a keyframe. That last step varied most, for two reasons:

- **The lightest rendition's swarm was one or two viewers,** and one of those carried it only for others. When that one's own line slowed, it left the swarm and joined it again as a newcomer, with everybody else. It now just starts to watch what it carries.
- **The origin had 1.2 streams for it,** since its cap is shared by audience. We tried keeping five for it (`c9c9747`).

A step down takes about 2 s over real distances, and [we had chosen](112-switching-on-the-screen.md) 1.2 s in hand on links with no delay. A viewer of a ladder now keeps 2 s, which is about what a tab does. That costs up to 0.8 s of delay, and only with a ladder.

| That minute alone, real, on a loaded machine | Longest standstill of an app, in each run, s | Over 3 s |
|---|---|---|
| Before | 1.8, 2.1, 2.2, 2.7, 3.0, 3.4, 4.0 | 2 of 7 |
| Five streams for the lightest | 1.8, 1.9, 2.6, 2.7, 3.2, 3.4 | 2 of 6 |
| That, and a carrier stays | 2.0, 2.0, 2.2, 2.2, 2.2, 2.4, 2.9, 3.4 | 1 of 8 |
| That, and 2 s in hand | 1.4, 1.4, 1.5, 1.5, 1.5, 1.8, 2.1, 2.3, 2.4, 2.8, 3.2 | 1 of 11 |

The five streams showed no gain alone, and slowed a crowd that moved to another rendition, so we took them out again. The tab stood still for 2.1 s at most in these runs.
**The 3 s is still not certain.** One lost request to the tracker costs a second, since the next goes to the origin that is dead.

## A quick start on a full line

The next whole audit kept that check, at 1.9 s, and broke another: at an ordinary step down the tab stood still for 2.5 s, where 2 are allowed. Its log showed it fetching two objects of the lower rendition's past from the edge,
while its new parents pushed the present down the same full line, and a fifth of all packets were lost. A tab that was fed by parents now takes no quick start when it steps down on a full line.
In three short runs before, it stood still for 0.9, 1.7 and 2.2 s. In eight after, it did for 1.1 s once, and otherwise for under 0.6 s.
