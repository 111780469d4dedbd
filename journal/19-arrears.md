# Short of upload: finish the old before starting the new

**The problem.** When upload falls below what the audience needs, a coded swarm does worse than it has to.
Pushes take all of every uplink, so each generation gets, say, three quarters of its packets, and none can be
decoded. In scenario 55 of the drawn ones (`scripts/draw-scenarios.py`) a third of the viewers crash, the
strongest among them, as a fifth slow down. A third of all that was received then went unplayed.

## What was tried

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

Only the first change matters, so only it is shipped. Scenario 32 is at the edge of collapse and varies by
more than these differences. In `collapse.toml`, `served` rose from 0.783 to 0.834 and `on_time` from 0.81 to 0.85.

**Wrong guess:** that the threshold must be well above a healthy swarm's lag, and must grow on slow streams,
since repairs that starve pushes had once ruined those. Leaving it unscaled was as good or better in all but
one of 13 runs, and 1.2 s was as good as 2.2 s or better in seven scenarios of seven.

Shedding later, or never, did not help: `served` stayed within 0.03, and mostly fell.

**Left.** A shortage of a quarter for ten seconds ought to fit in the 8 s of delay, and still costs about half
of the picture for that time. Serving strictly oldest first would need leases that are credit, not shares of each generation.
