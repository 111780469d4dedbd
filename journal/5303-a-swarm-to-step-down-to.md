# 5303. A swarm to step down to

**The problem.** In `phones-slump`, nine uplinks in ten fall to 0.28, and over half of the worst ten seconds was lost. All figures here are simulated.

We had blamed the origin's room for joins, and loads that hide carriers' demand. Mending both gave only 0.56. A trace then showed where the crowd went.
Each viewer chose the highest rendition that its own uplink could carry. So the stronger half went to the two middle swarms, which had two viewers each and had to grow from the origin.
The weak and those who upload nothing went to the lowest, which was ready for them but had lost its uploaders. Up to 65% of it lagged.

| On seed 2 | Worst 10 s on time |
|---|---|
| Before | 0.37 |
| [Room for joins](5301-room-for-joins.md), loads that count carriers in full, and no owed lanes above the lowest | 0.56 |
| And four times the gain for moves | 0.52 |
| And, in place of that, more standing by and an earlier step down | 0.54 |
| **Everyone goes to the lowest** | 0.77 |

The next rows each add one thing to a later build, which has the first and the last of those but neither change to the loads. Counting carriers in full would let liars send everyone down.

| | Worst 10 s on time |
|---|---|
| An edge is help only if it could replace the swarm, or feeds this viewer | 0.76 |
| The upper swarm is given up after 0.2 s, and not 1.5 | 0.76 |
| The lowest stands by for half of the audience, and not 15% | 0.86 |
| Strong uploaders wait 0.5 s longer than others, and not 1.5 | 0.92, at a `quality` of 0.46 |

**What was chosen.**

- A viewer passes over a rendition whose swarm could not yet carry 15% of its own. In a small audience the origin's lanes meet that, so nothing changes there.
- The lowest stands by for as many as would take 6% of the higher one's bytes. That is 45% here, and 24% where it is a quarter of the rate. With the first, this gave 0.84.
- An edge that could replace little of the swarm is no reason to wait. That gave 0.87.
- Strong uploaders wait 0.8 s longer. On seeds 2 and 3, that took the mean from 0.83 to 0.94.

| Seeds that were not tuned on | 11 | 12 | 13 | Expected |
|---|---|---|---|---|
| `on_time_worst_10s` | 0.939 | 0.938 | 0.939 | 0.9 |
| `served` | 0.988 | 0.984 | 0.987 | 0.97 |
| `on_time` | 0.989 | 0.986 | 0.988 | 0.98 |
| `quality` | 0.60 | 0.61 | 0.60 | 0.55 |

**What it costs.** `quality` was 0.70 on seed 2, when a fifth was not played. More viewers carry the lowest rendition beside their own. Screens still stand still for 6 to 8% of the time.
