# 1000. Floors for marks

A marked scenario passed as `known` however bad it became: `hiccup_in_a_full_swarm.toml` did with an `on_time` of 0.086. And 37 marks were under `sometimes`, which accepted either outcome.

## Scenarios

We ran all 29 marked scenarios on release 0.4, with seeds 101 to 124. None had a violation. Many have a long tail: among black holes, the median `on_time` is 0.996 and the worst 0.794.

| Floor | Why not, or why |
|---|---|
| On the scenario's own seed | That seed was chosen for being bad, and any change to the core draws it afresh. One draw in 25 would be under the worst of 24, for each of 55 figures, so nearly every change would turn something red. |
| A rate of misses over many seeds | It says nothing of how bad a miss is, and the scenarios that always miss would have no floor. |
| **The median of five seeds, against the worst of 24 others less 0.005** | Three of five must be that low, which unchanged code does about once in a thousand times. |

Each has a floor for the figure that it is marked for, and for `served`, since queueing everyone would flatter `on_time`.
With its loss raised to 20%, the hiccup's scenario is now `WORSE`, at a median of 0.829 against 0.98.
Two floors are 0 and so catch only violations: among early polluters, browsers are already served nothing.

## Scripts and the audit's checks

These run in real time, so many seeds are out of reach. A floor is a bound on a number that the test already prints, which left the tests as they were. A figure that is missing fails, so rewording a test cannot lose its floor.
The bounds come from the worst figures that the journal and the verdicts record, with some room, and not from new runs.
An audit of 0.4 at a load of 120 on 32 cores served as a ruined record: five of its seven marked checks became `WORSE`, where all had been `known`. A sixth had no floor yet, and the seventh was within its own.

Two stay weak. `polluters_starve_a_small_origins_browsers.sh` has no figure that could fall further. Scripts under `tests`, which always show their bug, have only their controls.
