# The size of the core, before and after

A review counted 57 mechanisms in release 0.1, many of them patches on each other. We aimed at about half as many, and a smaller core.
**We reached neither.** The old ones became 44, we added 22, and the core is 70% longer.

## Mechanisms

They are counted at the review's grain, which is a judgement. [The implementation notes](../docs/contributor/architecture.md#where-each-decision-is-made) list today's, one a row.

| | 0.1 | Now, for the same job | New | What happened |
|---|---|---|---|---|
| Repair | 10 | 7 | | One loss detector, and rank feedback ([86](86-rank-feedback.md), which counts more coarsely) |
| Sharing an uplink | 9 | 6 | | Deadlines, and priority classes ([92](92-deadline-scheduling.md)) |
| Congestion control | 9 | 6 | 3 | One estimator for five ([90](90-uplink.md)). New: the downlink's budget and breaker, and the processor |
| Parents | 8 | 8 | 2 | Rewritten ([88](88-parents.md), [98](98-peer-exchange.md)), but no fewer |
| Pollution and playout | 6 | 6 | | Left alone |
| The origin | 5 | 5 | 1 | Acknowledged seeding ([94](94-acknowledged-seeding.md)) still needs a loss timer and a hold. New: the standby |
| The tracker | 10 | 6 | 3 | One load shedder for five ([93](93-one-load-shedder.md)). New: doubted claims, the panel and the survey |
| Reachability | | | 4 | |
| The edge | | | 5 | |
| Renditions | | | 4 | |
| **All** | **57** | **44** | **22** | |

## Lines and constants

In `crates/proto/src`, leaving out files of tests.

| | 0.1 (`7020bd0`) | 0.2 |
|---|---|---|
| Lines | 16,076 | 27,600 |
| Those that are code, and not comments, blanks or tests | 11,850 | 20,300 |
| Named constants | 465 | 452 |
| Tunables in `params/` | 0 | 189 |
| Both together | 465 | 641 |
| Files of over 300 lines; the longest | 6; 340 | 15; 608 |

That was counted before the last mends, most of them for [small swarms](108-few-parents.md), which added mechanisms too. At release the core has 28,669 lines, 78% more than 0.1, and 450 named constants.
17 files are over 300 lines, and the longest has 480.

The constants seem to have held steady only because tunables are no longer written as constants. Some of those were unnamed literals before.

About 3,100 of the new lines are the folders of the edge, renditions and reachability, 1,400 the wire format, and 700 `params/`. Some of the rest is those
features' hooks in older files, and some is longer names, which wrap. But no redesign made its part much shorter: they gave fewer ideas, in as much code.

## Why not half

Nearly every textbook design tied with the rules that it replaced, once one or two of those had been put back for a reason that we could then name. Pure
deadline order starves new generations, ranks do not say what is worth finishing, and nobody can acknowledge what they have not heard of.

## What is still tangled

- **Rules for tabs** are tested for in 33 files, where the review found 32. `Profile` names the kind of node, but does not carry its policy.
- **`Viewer` reaches through `Subscription`** into the mesh and the flow, and the edge's client borrows both.
- **`sender/guarantees.rs`** is one intricate rule, fitted to a few small swarms.
- **`tracker_client.rs`** does several jobs. It keeps trackers and two origins in one list, by position.
- **`tuning.rs`** still has about thirty constants that the lab cannot override.
