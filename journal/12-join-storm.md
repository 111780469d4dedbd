# The join storm: upload before you can watch

**The problem.** Each second at kickoff, more viewers arrive than were watching before it. They can
only be fed by each other, so the wait is set by how soon a newcomer gives.

## Putting newcomers to work

At first a viewer advertised its room once it had verified a generation, and passed on only packets
from suppliers that had proved honest. A trace showed the number of forwarders trailing the number
admitted by four to five seconds.

With recoding that wait is needless. Six lanes give a viewer six packets of each generation, and
mixed, they are new to every one of its fifty children. So it advertises as soon as six lanes are
granted, and trusts new suppliers until a hash has failed. The rest of its own lanes come from other
newcomers. `verify_first` is the old rule; see [entry 10](10-scheduling.md) for how it is built.

| Scenario | Design | `served` | `on_time` | Join p99, s | Ready p50 / p99, s | Delay p50, s | Dependent / overshoot / late or unplayed | Wire cost | Queue p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| `storm` | shipped | 0.9996 | 1.0000 | 5.98 | 1.06 / 1.82 | 2.21 | 0.2 / 1.7 / 0.6% | 1.223 | 109 |
| `storm` | `verify_first` | 0.9790 | 0.9967 | 14.43 | 1.02 / 4.68 | 3.02 | 0.1 / 1.8 / 1.7% | 1.239 | 182 |
| `storm` | `admit_all` | 0.9998 | 1.0000 | 5.88 | 1.05 / 1.80 | 2.22 | 0.2 / 1.6 / 0.6% | 1.223 | 113 |

We had planned to give lanes to viewers still in the queue. It turned out that there is hardly a
queue: those who bring more than they take are let in at once, and they make room for the rest within
a second or two. `admit_all` shows that admission costs the storm little.

## No pile-on

A join costs the tracker a cookie, a signed time and one answer of about 600 bytes. Each supplier named
is the best of three random adverts, and is debited three lanes, so a crowd spreads out before anyone
can report being full. Trackers set the interval between adverts from their budget.

## Where to start playing

A viewer is owed everything from the first keyframe after it asks, and has 8 s to play it. So a wait
of a few seconds costs no `served`, provided that it fetches the past instead of skipping to the present.

Starting one keyframe earlier still makes the join quicker, but early in a storm that past is held by
few, and fetching it slows everyone. On `storm.toml`:

| An earlier keyframe is used if it is older than the delay by at most | Join p50 / p99 | Stalled |
|---|---|---|
| 1.5 s | 1.66 / 6.58 s | 1.35% |
| 0.5 s | 1.71 / 6.40 s | 0.87% |
| -0.5 s | 2.35 / 4.93 s | 0.19% |

We now take 1.5 s if two thirds of the suppliers hold that keyframe with upload to spare, and -0.5 s
otherwise. In the rehearsal that gave 1.15 / 3.22 s, against 1.43 / 3.34 s for a fixed rule.

**Wrong guess:** that suppliers should serve the past with only part of their queue. It made the slowest
joins slower (7.1 s against 5.8 s), and was taken out. The receiver's own order, live generations
first, is enough.

The slowest 1% are mostly those who come in the storm's first seconds: a join needs four round trips, the next
keyframe may be 2 s away, and it then takes over a second to reach them. [Entry 18](18-gleaning.md) cuts their tail.

Some of them waited for a keyframe from just before they asked, because we allowed 400 ms for the clock's error. It
can err only by the round trip to the origin, which is now what is allowed. Over two seeds the slowest 1% went from
4.48 and 4.34 s to 4.04 and 4.85 s, so it is kept for being right, and not for a gain.

**A small origin could not tell the time.** With 200 joins a second behind 2.5 Mbit/s, half of all that was received
went unplayed. Requests for the time carried no cookie, so the tracker's budget went to letting more in, and those
already in could not start. They carry one now, and `served` rose from 0.38 to 0.71. The rest is the budget itself.

## Not starting on a past that cannot be fetched

A test of two real viewers on slow lines played 166 of 169 generations. The second had started at a
keyframe 4.6 s old as soon as three generations were in, fetched the rest more slowly than it played,
and hit the limit. Viewers let in after a long wait did the same. Play now starts only once nothing
older than 3.1 s is missing. In `tight.toml` that raised `on_time` from 0.9984 to 1.0000 and cut stalls
to 0.5%, for 0.005 of `served`. The tables in these entries are from before it.

That broke a test of the origin's return: viewers now waited for the past, and gave it up at 6 s, just
before it came. They wait until 7.4 s. Over six seeds each of a crash and a cut, 11 runs of 12 then
served over 0.98, against 8 before either change. The twelfth still loses the first keyframe's two seconds.
