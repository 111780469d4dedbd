# 1001. Paired runs against a release, and quick cases

A redesign changes every random draw, so a test on fixed seeds cannot tell harm from luck. `make paired` runs the release and the present code on the same fresh seeds, and compares six figures.
The margins were written before the first run.

Pairing removes the scatter between audiences, but not that between draws, which is large in a full swarm. So a fall must pass both its margin and three standard errors.
One that passes only the margin is printed as unsure. All sets together are held to a quarter of each margin, to catch a small loss everywhere.

We tried it on seven sets of six seeds:

| The second build | All together: `served`, `on_time` | Verdict |
|---|---|---|
| 0.4 with `NUDGE=5` | -0.002, -0.001 | Passed. Five figures were over their margins by luck, so margins alone would have failed it. |
| 0.4 with no reserve for busy scenes and no cutoff | -0.088, -0.086 | Failed in four sets and all together. Two more sets were unsure. |

Its limit is that one set can lose several margins and still be unsure on few seeds. Run such a set again with a larger `COUNT`.

## Quick cases

`make test` ran none of the scripts in `audit/cases`. We timed 117 of them on 0.4, at a load of 50 to 100 on 32 cores, leaving out the floods and the large crowds.
Those in Python that passed within 30 s are in `quick.txt`. A rotating share would cover more, but then one commit could pass on one day and fail on the next.
