# Each rule, switched off

[Entry 230](230-what-does-not-pay.md) says how this was measured, and what came of it. It is all simulated, at `477948f5`, mostly with at most 300 viewers.

Each figure is the change **without** the rule, in percentage points of `served` unless it says otherwise, with its standard error.

- **Alone:** with only that rule off, over the runs in which it applied. Their number is in brackets.
- **In halves:** fitted from pairs of runs, each with half of a set of rules off. The brackets give the pairs in which it applied, and the set of scenarios.
- **Verdict:** a rule *pays* if these runs showed it. A figure for one scenario rests on one to four seeds, and among so many comparisons a few are chance.
  A rule is *kept* for the reason given, though these runs did not show it. One that is *unproven* showed nothing, and we were not sure enough to delete it.
  One that was *put back* had been deleted.

Rules that keep promises 1, 2 and 5, that bound memory, or without which nothing works, were not switched off. Nor were the transport's, the panel, or the survey.

## Repair

| Rule | Alone | In halves | Verdict |
|---|---|---|---|
| Pulling from parents that hold only a part | -0.45 ± 0.33 (16) | | Pays: delay +0.18 s |
| Asking parents for their ranks | -0.33 ± 0.20 (16) | | Kept: a stuck generation has no other way out |
| Hedging | -0.02 ± 0.19 (14) | | Pays: delay +0.10 s, for 0.3 points less waste |
| More redundancy before the first picture | +0.14 ± 0.14 (16) | -0.03 ± 0.04 (409, given) | Pays: median join +0.04 s |
| A parent's load in the choice of whom to pull from | +0.15 ± 0.20 (14) | +0.08 ± 0.04 (409, given) | Unproven |
| A cap on a pull's timeout | -0.05 ± 0.15 (14) | +0.14 ± 0.31 (311, channels) | **Deleted** |
| Calling off overdue pushes | +0.14 ± 0.14 (14) | -0.15 ± 0.28 (316, channels) | Put back: `slow-tabs` -4.6 |
| A longer wait for a generation's first pushes | +0.14 ± 0.13 (14) | -0.05 ± 0.03 (409, given) | Pays: delay +0.03 s |
| Not counting on a parent that missed a keepalive | -0.14 ± 0.22 (14) | -0.05 ± 0.04 (409, given) | Pays: delay +0.03 s |
| Backlog behind the live stream | +0.11 ± 0.13 (16) | +0.15 ± 0.07 (54, storms) | Put back: `slow-tabs` -1.9 ± 0.9 |
| Strict order over narrow links | +0.00 ± 0.04 (12) | | Unproven |

## Sharing an uplink

| Rule | Alone | In halves | Verdict |
|---|---|---|---|
| A hold that adapts | +0.06 ± 0.07 (16) | | Kept: journal 107 |
| The origin's rows wait for no others | +0.08 ± 0.08 (16) | +0.02 ± 0.03 (409, given) | Pays: waste +0.9 in small swarms |
| Late repairs | -1.41 ± 1.11 (16) | | Pays: `collapse` -13 |
| A late pull served whole | +0.17 ± 0.12 (16) | +0.01 ± 0.06 (54, storms) | Put back: `attacked-storm` -2.1 ± 1.1 |
| A fair share for each generation | -0.48 ± 0.52 (21) | | Pays: `attacked-storm` 0.89 for 0.996 |
| Newcomers lease less | +0.06 ± 0.13 (16) | | Kept: promise 4 |
| And less again where links are slow to open | +0.01 ± 0.04 (14) | -0.41 ± 0.35 (286, channels) | A trade: `on_time` -0.4 on channels, `few` +1.3 |
| A strong viewer is never a newcomer | -0.05 ± 0.02 (17) | -0.51 ± 0.30 (316, channels) | Pays: storms -0.2 |
| Giving way to children with few paths | -0.35 ± 0.14 (6) | | Kept: journal 15 |
| A lower class beyond a prefix's share | Seldom applied | | Kept: for attacks |
| A relay's larger share | -0.16 ± 0.15 (22) | | Kept: journal 61 |
| A pacer for each rendition | +0.00 ± 0.07 (18) | -0.02 ± 0.03 (177, ladders) | Pays: waste +0.5 |
| Pooled lanes | -59.45 ± 12.93 (7) | | Pays: `hostile` -88 |

## Congestion control

| Rule | Alone | In halves | Verdict |
|---|---|---|---|
| Probing again after a vague result | Seldom applied | -0.06 ± 0.08 (107, given) | Kept: for trains that were all lost |
| A third train under heavy jitter | Seldom applied | +0.03 ± 0.09 (41, given) | Unproven |
| A browser's second train | -0.19 ± 0.16 (8) | | Kept: journal 45 |
| Timing bursts apart | +0.01 ± 0.12 (23) | -0.06 ± 0.03 (409, given) | Pays: small swarms -0.8 |
| Loss as a sign of congestion | -0.01 ± 0.08 (22) | | Kept: for shallow queues |
| Discounting a few losses | -0.25 ± 0.16 (23) | | Unproven |
| A separate rank for the rate | Seldom applied | | **Derived** |
| A least cut of the pace | +0.11 ± 0.09 (23) | +0.04 ± 0.04 (409, given) | Kept: for real TCP |
| Taking a cut back | +0.05 ± 0.12 (23) | | Kept: journal 90 |
| Competing with a transfer | +0.02 ± 0.06 (23) | | Kept: for real TCP, journal 163 |
| Blaming a queue on the channels | Seldom applied | -0.68 ± 0.32 (246, channels) | Pays: small swarms on channels -1.7 |
| Reporting a queue at once | -0.00 ± 0.08 (23) | +0.02 ± 0.04 (395, given) | Kept: for a sudden fall |
| Pulling a window at a time | -33.70 ± 1.95 (4) | | Pays: `thin-tabs` -34 |
| Loss events in place of losses | -0.30 ± 0.11 (17) | -0.22 ± 0.29 (316, channels) | Unproven |
| Taking links' overheads off the uplink | +0.12 ± 0.06 (14) | | Kept: journal 45 |
| A second reserve on a weak uplink | +0.58 ± 0.45 (4) | +0.32 ± 0.32 (246, channels) | Put back: promise 3 on channels |
| Declaring less under heavy loss | +0.07 ± 0.03 (11) | +0.58 ± 0.32 (240, channels) | Put back: promise 3, journal 43 |
| The upstream budget | -0.36 ± 0.31 (18) | | Kept: for real browsers, journal 227 |
| Low-bandwidth mode, since merged with that | -3.80 ± 2.18 (6) | | Pays: `slow-tabs` -6 |
| Gentle joins, likewise | Seldom applied | | Kept: journal 116 |
| The downlink's budget | +0.11 ± 0.04 (13) | | Pays: overrun 0.8 for 0.5 in `lines` |
| Draining its virtual queue | +0.08 ± 0.03 (13) | -0.00 ± 0.06 (91, ladders) | Put back: two tests of marginal lines |
| Raising it in doubling steps | +0.04 ± 0.03 (13) | +0.04 ± 0.07 (82, ladders) | Put back: likewise |
| Counting control messages in it | -0.02 ± 0.02 (13) | | Kept: for slow streams, journal 89 |
| Saturation by a level rate | -0.03 ± 0.02 (6) | | Kept: for radio links, which the lab lacks |
| Measuring the downlink by fetches | Seldom applied | | Kept: for viewers with no parents |
| A separate figure for a lasting fall | -0.04 ± 0.02 (11) | | Kept: journal 112 |
| The circuit breaker | +0.01 ± 0.02 (13) | | Pays: overrun 4.5 for 0.5 in `lines` |
| The processor limit | Seldom applied | | Kept: for real machines |

## Parents

| Rule | Alone | In halves | Verdict |
|---|---|---|---|
| A parent's load in a lane's cost | +0.01 ± 0.14 (14) | | Pays: longer queues |
| Its delivery in that cost | +0.19 ± 0.47 (31) | | Kept: for attacks |
| A thick lease in that cost | +0.17 ± 0.07 (14) | -0.18 ± 0.31 (316, channels) | Unproven |
| Seniority on a LAN | -0.00 ± 0.00 (18) | | Kept: for copies brought in, journal 219 |
| The reserve | +0.18 ± 0.16 (16) | | Kept: journal 88 |
| A limit on parents for the reserve | +0.23 ± 0.12 (16) | +0.03 ± 0.03 (395, given) | Kept: journal 88 |
| Replacing a poor parent | -1.64 ± 0.88 (15) | | Kept: for attacks |
| Replacing one that ignores pulls | -1.52 ± 1.38 (7) | | Kept: for attacks |
| A longer trial on slow links | -0.06 ± 0.10 (14) | +0.37 ± 0.29 (64, given) | Unproven |
| Dropping a parent that sends nothing | +0.08 ± 1.14 (25) | | Kept: for attacks |
| Or next to nothing | +1.09 ± 0.70 (31) | | Kept: for attacks |
| Doubting an untried offer | -0.19 ± 0.41 (53) | | Kept: for attacks |
| A tunable of its own for that | -0.02 ± 0.01 (4) | -0.03 ± 0.10 (109, given) | **Derived** |
| Scaled timers | -10.17 ± 3.76 (8) | | Pays: `slow-tabs` -20 |
| Fewer reports between browsers | +0.09 ± 0.08 (14) | -2.36 ± 0.32 (286, channels) | Pays: `on_time` -1.1 on channels |
| Peer exchange | -0.24 ± 0.18 (14) | | Pays: median join +0.14 s |
| Announcing room to neighbours | -0.18 ± 0.13 (14) | | Kept: for large crowds, journal 43 |
| The watchdog | Seldom applied | | Kept: for large crowds, journal 98 |
| Former parents | -0.16 ± 0.07 (14) | | Kept: for large crowds, journal 98 |
| Searching when the stream has stopped | -0.00 ± 0.00 (25) | | Kept: for partitions |
| Asking for manifests then | -0.01 ± 0.00 (6) | -0.07 ± 0.10 (114, given) | Kept: for partitions |
| Calling an origin that fell silent | -0.01 ± 0.00 (21) | | Kept: for restarts |
| Announcing new room early | -3.05 ± 1.23 (13) | | Pays: `tight` -9 |
| Holding an offer back until fed | +0.03 ± 0.15 (16) | +0.48 ± 0.30 (315, channels) | **Deleted** |
| Giving up a place when underfed | -1.10 ± 1.73 (10) | | Kept: promise 3, journal 108 |
| Not starting without a path | +0.21 ± 0.30 (53) | | Kept: promise 3, journal 78 |
| Probation | Seldom applied | +0.59 ± 0.30 (227, channels) | Pays: `on_time` -2.0 in small swarms on channels |
| Waiting for handshakes before a start | +0.49 ± 0.60 (15) | +0.16 ± 0.13 (64, given) | Unproven |

## Pollution and playout

| Rule | Alone | In halves | Verdict |
|---|---|---|---|
| Verify-first mode | -21.67 ± 12.45 (12) | | Pays: 0.07 for 0.999 with deniable polluters |
| Deferral | -2.30 ± 1.21 (10) | | Pays: `attacked-storm` 0.95 for 0.996 |
| Trusted recoding | -4.47 ± 2.02 (5) | | Pays: `attack` -9 |
| A margin for spread ages | +0.28 ± 0.19 (14) | | A trade: delay -0.17 s, against journal 24's stalls |
| A shorter delay after a standstill | -0.01 ± 0.00 (21) | | Kept: for faults |
| Starting afresh after a long outage | Seldom applied | | Kept: for faults |
| Less patience in a new epoch | +0.00 ± 0.00 (8) | | Kept: for faults |
| Skipping to a keyframe after a gap | Seldom applied | | Kept: for real screens |
| Not starting on a slow past | +0.23 ± 0.16 (16) | | Kept: promise 3 |
| A later keyframe when upload is scarce | -0.18 ± 0.15 (16) | | Kept: journal 12 |
| A shorter preroll for a late start | -0.18 ± 0.27 (14) | +0.65 ± 0.37 (254, channels) | Put back: fewer start on marginal lines |
| A longer one for too few channels | +0.05 ± 0.03 (12) | +0.37 ± 0.33 (246, channels) | Put back: promise 3 on channels |
| Three generations over narrow links | -0.00 ± 0.01 (12) | +0.27 ± 0.34 (246, channels) | Pays: stalls +0.8 |
| A nearer keyframe there | -0.04 ± 0.02 (12) | -0.02 ± 0.33 (242, channels) | Pays: delay +0.07 s |
| Moving on to the next keyframe there | -0.05 ± 0.10 (9) | | Kept: journal 43 |
| And sooner when short of parents | -0.07 ± 0.11 (15) | -0.77 ± 0.29 (308, channels) | Pays: small swarms on channels -1.4 |
| But not for a viewer that returns | -0.35 ± 0.54 (5) | +1.58 ± 1.17 (94, channels) | Kept: promise 3, journal 43 |

## The origin

| Rule | Alone | In halves | Verdict |
|---|---|---|---|
| Keeping a vacant slot for the strong | +0.15 ± 0.11 (9) | +0.09 ± 0.09 (53, storms) | **Deleted** |
| Displacing a child | +0.18 ± 0.16 (14) | | Kept: for attacks |
| Drawing the lottery again | Seldom applied | | Kept: for attacks |
| Fewer children for a small audience | +0.12 ± 0.15 (16) | -0.09 ± 0.04 (409, given) | Pays: offload -0.8 |
| Pushes first | +0.24 ± 0.17 (7) | -0.08 ± 0.04 (381, given) | Kept: for large crowds, journal 107 |
| Correlated failure | +0.00 ± 0.00 (6) | | Kept: for faults |
| Acknowledged seeding | -0.00 ± 0.00 (29) | | Pays: stalls +0.3 |
| Hiding what will be pushed again | -0.00 ± 0.00 (29) | +0.01 ± 0.04 (406, given) | Put back: waste +0.7 in `seeds` |
| Announcing an epoch ahead | -0.00 ± 0.00 (11) | | Kept: for restarts |
| Holding a keyframe for children | -0.05 ± 0.04 (29) | | Kept: for restarts |
| Pacing a backlog | -0.00 ± 0.00 (29) | | Kept: for pauses |
| A higher price for a new stream | +0.33 ± 0.36 (19) | -0.03 ± 0.03 (177, ladders) | Put back: `on_time` -0.6 ± 0.4 in `few-swinging` |
| Allowing for keyframes' ripple | -0.29 ± 0.38 (19) | -0.04 ± 0.03 (409, given) | Pays: small swarms -0.7 |
| A floor under the price | Seldom applied | | Kept: for a leap in the rate |
| Cheaper essential lanes | +0.69 ± 0.37 (19) | -0.05 ± 0.04 (177, ladders) | Deleted, and put back |
| Seeding that falls slowly | +0.12 ± 0.25 (53) | -0.05 ± 0.03 (177, ladders) | Put back: `on_time` -0.8 ± 0.4 in `few-swinging` |
| Seeding for those who are connecting | +0.05 ± 0.09 (16) | +0.01 ± 0.03 (177, ladders) | Put back: `slow-tabs` -1.8 ± 0.9 |
| And first, below a short rendition | +0.03 ± 0.01 (18) | +0.06 ± 0.03 (177, ladders) | Put back: with that |
| An edge as a source of seeding | +0.01 ± 0.02 (20) | +0.06 ± 0.03 (58, ladders) | Kept: journal 216 |
| Joins outweigh seeding | -0.02 ± 0.09 (16) | -0.07 ± 0.04 (54, storms) | Pays: slowest joins +0.2 s |
| Isolated viewers before joins | +0.17 ± 0.27 (47) | -0.44 ± 0.35 (269, channels) | Unproven |
| Noticing an isolated child | +0.09 ± 0.35 (53) | +0.12 ± 0.08 (241, given) | Unproven |
| Seeding before any top-up | +0.22 ± 0.27 (53) | -0.02 ± 0.03 (409, given) | Kept: for attacks |
| Top-ups by seniority | -0.30 ± 0.38 (53) | -0.21 ± 0.31 (316, channels) | Pays: `on_time` -0.9 in small swarms on channels |
| Slack for top-ups to grow | +0.54 ± 0.29 (53) | -0.65 ± 0.28 (311, channels) | A trade: `few` on channels +1.0 |
| Slack for seeding to grow | +0.19 ± 0.24 (53) | -0.72 ± 0.30 (316, channels) | **Deleted** meanwhile |

## The tracker

| Rule | Alone | In halves | Verdict |
|---|---|---|---|
| Admission's safety margin | +1.52 ± 0.40 (16) | | A trade: delay +0.2 s |
| Priority for the strong and the patient | -1.53 ± 0.41 (16) | | Pays |
| Less room while viewers lag | -1.46 ± 1.02 (16) | | Pays: `collapse` -12 |
| Shedding viewers | Seldom applied | | Pays: `collapse` -12 |
| Trying doubted upload | Seldom applied | | Pays: `mobile` -16 |
| A reserve for lower renditions | -0.00 ± 0.02 (18) | -0.04 ± 0.02 (177, ladders) | Unproven |
| Reputation | -0.50 ± 0.86 (31) | | Kept: for attacks |
| The best of three draws | +0.13 ± 0.14 (16) | | Kept: journal 13 |
| Nearer parents | -0.25 ± 0.12 (12) | | Kept: journal 13 |
| Debiting a named parent | -0.24 ± 0.13 (16) | | Kept: journal 13 |
| Searching a small table | +0.19 ± 0.34 (40) | -0.25 ± 0.35 (286, channels) | Unproven |
| Early links in a small audience | -0.52 ± 0.35 (28) | -0.33 ± 0.43 (232, channels) | Unproven |
| Fewer parents under load | Seldom applied | | Kept: for large crowds |
| But more for a browser | Seldom applied | | Kept: for large crowds |
| Unless an edge feeds it | -0.00 ± 0.01 (12) | | Kept: for large crowds |
| Queueing browsers under load | Seldom applied | | Kept: for large crowds |

## Reachability

| Rule | Alone | In halves | Verdict |
|---|---|---|---|
| The test for a full cone | +0.07 ± 0.09 (8) | +0.10 ± 0.05 (133, given) | Kept: for real NATs |
| One open parent, to test a NAT | +0.09 ± 0.05 (10) | -0.17 ± 0.36 (286, channels) | Unproven |
| Fewer cones for an untested NAT | -0.13 ± 0.16 (5) | +0.01 ± 0.22 (41, given) | **Deleted** |
| One cone, to test it again | +0.02 ± 0.15 (8) | +0.07 ± 0.14 (58, given) | Kept: for real NATs |
| Ending handshakes on finding a symmetric NAT | -0.11 ± 0.07 (6) | -0.02 ± 0.06 (98, given) | **Deleted** |
| Counting less of a restricted uplink | -0.12 ± 0.08 (5) | +0.01 ± 0.05 (93, given) | Unproven |
| Slots only for those who reach many | +0.13 ± 0.07 (8) | -0.04 ± 0.05 (113, given) | Kept: journal 79 |
| Keeping scarce parents | -0.06 ± 0.04 (10) | | Kept: journal 79 |
| A margin by the number of uplinks | +0.53 ± 0.26 (8) | +0.17 ± 0.05 (117, given) | Kept: journal 79 |

## The edge

| Rule | Alone | In halves | Verdict |
|---|---|---|---|
| Early fetches | -0.05 ± 0.05 (8) | | Kept: for large crowds, journal 102 |
| Fetching only the missing blocks | -0.04 ± 0.02 (20) | | Pays: offload -0.2 |
| Jumping to a keyframe | -0.03 ± 0.03 (16) | | Kept: for outages |
| One-byte probes | +0.16 ± 0.12 (28) | | Put back: -0.24 through an outage |
| Asking the other origin | -0.46 ± 0.11 (36) | | Pays |
| More patience with no socket | Seldom applied | | Kept: for large crowds |
| HTTP fallback | Seldom applied | | Kept: for thin lines, journal 102 |
| A reserve while a stream is new | +0.02 ± 0.02 (20) | +0.07 ± 0.03 (58, ladders) | Unproven |
| No new leases while one is outgrown | Seldom applied | | Kept: promise 4 |
| Room for repairs | -0.03 ± 0.02 (20) | +0.01 ± 0.06 (70, ladders) | Unproven |
| Recalling a prefix's excess | Seldom applied | | Kept: for attacks |
| Room for arrivals | -0.48 ± 0.22 (16) | | Pays: slowest joins +3 s |
| Fewer quick starts when softening | +0.08 ± 0.08 (6) | | Pays: offload -1.9 |

## Renditions

| Rule | Alone | In halves | Verdict |
|---|---|---|---|
| Helping | -2.42 ± 1.58 (19) | | Pays: `thin-ladder` 0.78 for 0.998 |
| Help kept ready | -0.11 ± 0.07 (20) | +0.02 ± 0.04 (177, ladders) | A trade: `thin-ladder` -0.2, waste -0.7 |
| Leaving an overloaded swarm | -0.00 ± 0.02 (10) | -0.04 ± 0.04 (77, ladders) | Kept: softening rests on it |
| Stepping down before a skip | -0.31 ± 0.26 (18) | | Kept: journal 218 |
| Givers step down last | -0.01 ± 0.03 (18) | | Pays: quality -6 |
| Patience while help is at hand | +0.01 ± 0.02 (18) | -0.01 ± 0.03 (177, ladders) | Pays: quality -1.1 |
| Switching before the new one is ready | -0.09 ± 0.07 (18) | | Kept: journal 218 |
| Asking for nothing beyond the switch | -0.04 ± 0.05 (18) | | Pays: waste +0.6 |
| Moving the uplink first | -0.09 ± 0.06 (18) | +0.02 ± 0.02 (173, ladders) | Unproven |
| A switch with no gap on a near line | -0.01 ± 0.03 (7) | | Pays: quality -1.4 |
| Two seconds in hand | +0.02 ± 0.03 (9) | | Kept: journal 157 |
| A nearer keyframe after a step down | -0.02 ± 0.04 (5) | | Kept: journal 112 |
| Stepping down before a start | -0.09 ± 0.04 (9) | -0.05 ± 0.08 (53, ladders) | Unproven |
| Trying a line again | Seldom applied | | Kept: for real lines |
| Noticing a faster line | Seldom applied | | Kept: for real lines |
| Stepping down for a slim uplink | Seldom applied | | Kept: journal 116 |
| Not starting on one | Seldom applied | | Kept: journal 116 |
