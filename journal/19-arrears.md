# Short of upload: finish the old before starting the new

**The problem.** When upload falls below what the audience needs, a coded swarm does worse than it has to.
Pushes take all of every uplink, so each generation gets, say, three quarters of its packets, and none can be
decoded. In scenario 55 of the drawn ones (`scripts/draw-scenarios.py`) a third of the viewers crash, the
strongest among them, as a fifth slow down. A third of all that was received then went unplayed.

## First design: a viewer that is behind favours pulls

A viewer is **in arrears** when three or more of the generations that it lacks are well behind the newest.
If one viewer is, its children most likely are too, so it needs no word from them. We tried three changes
in that state. Each figure is `served`, simulated, as the mean of four seeds.

| In arrears, a viewer | 55 | 32 | 56 |
|---|---|---|---|
| Does nothing different | 0.756 | 0.922 | 0.993 |
| Does all three of the below | 0.838 | 0.920 | 0.997 |
| All but giving pulls 70% of its uplink, ahead of pushes | 0.752 | 0.856 | 0.996 |
| All but [gleaning](18-gleaning.md) six generations at once | 0.841 | 0.900 | 0.999 |
| All but letting children pull more | 0.846 | 0.911 | 0.994 |

Only the first change matters, so only it was kept. Scenario 32 is at the edge of collapse and varies by
more than these differences. In `collapse.toml`, `served` rose from 0.783 to 0.834 and `on_time` from 0.81 to 0.85.

**Wrong guess:** that the threshold must be well above a healthy swarm's lag, and must grow on slow streams,
since repairs that starve pushes had once ruined those. Leaving it unscaled was as good or better in all but
one of 13 runs, and 1.2 s was as good as 2.2 s or better in seven scenarios of seven.

Shedding later, or never, did not help: `served` stayed within 0.03, and mostly fell.

## Second design: a supplier favours whoever is behind

The first design assumes that a viewer's children are as far behind as it is. A trace of a mild shortage
([entry 45](45-tabs-uplinks.md)) showed otherwise. The median viewer was 2 s behind and held 32 lanes, while one in ten held
under 30 and was 3 to 5 s behind, and their suppliers felt nothing.

A few missing lanes cost more than they seem to. Pushes go to the newest generation, so a viewer that lacks 8 lanes and can pull
3 completes only three generations in eight, though it receives 85% of the stream. Its lag grows by 0.6 s a second, not 0.15.

So the supplier now looks at what is pulled. A generation over 1.3 s older than the newest is overdue, and pulls of such go
ahead of pushes, up to 30% of the uplink. The others lose a few pushes, and have seconds in which to pull them. This
replaced the first design, which is last in `0fb06f2`. Each figure is `served`, as the mean of four to six seeds:

| Ahead of pushes | 18 | 31 | 32 | 55 |
|---|---|---|---|---|
| First design: any pull, 70%, while the supplier is behind | 0.983 ¹ | 0.894 | 0.916 | 0.834 |
| Both designs, with 35% each | 1.000 | 0.822 | 0.965 | 0.882 |
| **Overdue pulls, 30%** | 0.996 | 0.918 | 0.972 | 0.861 |
| Overdue pulls, 50% | 0.995 | 0.805 | 0.966 | 0.876 |
| Overdue pulls, 70% | 0.986 | 0.648 | 0.972 | 0.874 |
| 50%, and overdue at 0.9 s | 0.975 | 0.740 | 0.970 | 0.875 |
| 50%, from unverified parts too | 0.967 | 0.769 | 0.965 | 0.875 |

¹ Two seeds.

**It can feed itself.** Where rescues starve pushes, everyone falls behind and needs rescuing. That is scenario 31 above, and
we met it twice more:

- **At a small origin.** Its pushes are the only copies that there are. With rescues there, `slow.toml` went from 1.00 to 0.33.
  Yet an origin of 25 streams should rescue, being the last holder of what a partition has cut off: `on_time` in scenario 67 is
  0.998 with that, and 0.994 without. It now does so from about 15 streams up. The threshold of 1.3 s also grows on slow streams.
- **Among the wary,** who get new generations by pulls too. Three scenarios with polluters served 0.952, 0.978 and 0.973, against
  0.993, 0.992 and 0.984 in the first design. With no rescue from or to a wary viewer they serve 0.992, 0.999 and 0.990.
  We found this only by drawing fresh scenarios, and comparing over five seeds.

**It rests on the child's word.** In a test, four children with no lease took 31% of a full uplink from pushes by pulling old generations.
The share bounds that, and we left it. Newcomers are not rescued, since those who are watching come first.

**Wrong guess:** that the trouble was leases. In the shortage each viewer had over ten lanes a second refused, since
a supplier offers its last lane to all its children at once, and moved four more. Avoiding nearly full suppliers, not
moving lanes while short, more hysteresis, and putting up with a brief overload all left the tabs' `on_time` within its noise. They
gave scenario 55 about 0.01. Keeping poor suppliers for longer helped 32, and took 31 from 0.85 to 0.61.

Measuring lateness against the supplier's own lag, so that a general lag triggers nothing, was no better in 31 or 32, and worse in 55.

**Left.** When the swarm as a whole lacks a tenth for over ten seconds, no order of service helps, and viewers are
[shed](14-admission.md#when-to-shed).
