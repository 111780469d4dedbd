# 4800. One budget, and no shares

## The problem

Each tracker had a share of the edge's budget, and every rule was a fraction of that: renditions at 65%, quick starts at 80%, places at 92%. So a tracker needed half as much again as it used, and a share that was small for any reason lowered quality beside an idle edge.
Five more figures then said when a holder could pass the share. A dead tracker's holders counted twice for half a minute, and three files remembered what a restarted origin had lost.

## What was chosen

It is the third row of [the model](4352-leases-with-no-table-a-model.md): half of what was free, with ties. The model was not changed. The check was `hostile/partitions.rs`, which runs the real code.

| Rule | In place of |
|---|---|
| **Every server is told what all the others take,** and applies each threshold to the whole. | Shares, and their headroom |
| **A tracker may grant a step beyond its last report,** for 3 s. That is 8% of the budget or four places, and is all that its death can strand. | The ceiling within the share |
| **A place is renewed whatever is left.** One that another server gave must only fit beside what all servers owe, which stops copies. | The share for places, and the cases in which a holder brought its room |
| **A place that no counted server has is *unseen.*** It counts until it arrives somewhere, or its lease must have ended. While the origins are parted it counts for good. | Separate sums for a lost tracker, for a restart, for the partner and for a takeover under `serve` |
| **A viewer forgets a place 3 s after giving it back.** | Nothing. Without this, an old place could pass for an unseen one. |
| **Heartbeats also tell of leases with no place.** | Halving the budget whenever a tracker heard only one origin |

Each server still has a table of its own leases, for the bill, the ten-second windows and each network's third. Losing it costs no holder its place.

## An origin that starts alone

An origin that has never heard its partner cannot tell a partner that is down from one that holds every place.

| Option | Verdict |
|---|---|
| Half, unless a tracker remembers | That was the bug: up to 1.5 times the budget. |
| Nothing but the places that are shown | Sound with any disk, and tried first. But a standby that is simply down then closes the edge for the whole match. |
| A part that the partner never takes | The partner must be able to take every place, so that is 4%. |
| Trackers as a tie-break | The partner would have to cut its holders whenever it heard no tracker, and many pairs have none. |
| Ask the edge whether it reaches the partner | The edge can serve one origin's holders from the other's objects. |
| **Its disk** | Chosen. It saves half of what is free, a step ahead, and a new stream begins with a half. With no file it has nothing, and warns. |

After a restart it has the greater of that share and the places that come, and not their sum. Its own holders' room came out of that share, so the sum would grow at every restart.

A copy of the file is known by its time of birth, and counts for nothing. **A machine that is rolled back to a snapshot cannot be told from one that was switched off.** It overspends only if it is also parted from a partner that holds more than it then left, and has an audience of its own.

A lone origin's old leases draw after a restart only if the new run finds the last one's clock. So what they come to is saved in that same file, and trackers need remember nothing.

## What was measured

On real processes behind nginx, with a full edge and a queue, one server lost power. Each row is one run of `one_death_costs_a_place_on_a_full_edge.py`, on a busy machine.

| What died | Holders | Lost their places | Longest gap of an app, s | Of an HLS player, s |
|---|---|---|---|---|
| The origin, with two trackers | 11 | 0 | 1.2 | 13.2 |
| The origin, with none | 12 | 0 | 1.1 | 14.0 |
| The standby | 10 | 0 | 0.5 | 3.9 |
| The open tracker | 9 | 0 | 0.5 | 3.5 |

No player was told `full`. The long gaps were not traced. These runs and those below were made before takeovers went by terms.

The leagues were simulated with 150 viewers at half the rates, on seeds 21 to 23, which were not tuned on. 0.6 lacks [4350](4350-a-dead-servers-share.md) too.

| Scenario | Figure | 0.6 | Now |
|---|---|---|---|
| `league-faults` | `served` | 0.977, 0.990, 0.990 | 0.990, **0.984,** 0.990 |
| | `quality` | 0.744, 0.761, 0.745 | 0.762, 0.763, 0.771 |
| `league` | `served` | 0.9983, 0.9975, 0.9982 | 0.9994, 0.9992, 0.9988 |
| | `quality` | 0.923, 0.926, 0.926 | 0.922, 0.942, 0.928 |
| `league-tight` | `quality` | 0.584, 0.629, 0.629 | 0.591, 0.623, 0.634 |
| | `stalled` | 0.0032, 0.0025, 0.0019 | **0.0062,** 0.0019, **0.0083** |

**One run of `league-faults` at full size, on seed 3, was worse than after 4350:** `served` 0.981 against 0.988, `quality` 0.689 against 0.709, and a join p99 of 16 s against 9. It was not traced. `league-tight` was as before on that seed.

So the goals of 0.995 and 0.8 are missed. We had guessed that shares held `quality` down, but much of the loss is the half that is left to the dead origin. On seed 21 it is 0.817 if the origin lives, and 0.839 with twice the budget.
Letting better renditions fill 80%, and not 65%, gave 0.789 and served 0.004 less, so that was not kept.

The code that divides the budget is no shorter: about 6,100 lines, from 6,000. The shares were only 500 of those.

With takeovers by terms, the cut-down `league-faults` served 0.968 on seed 21, and not 0.990. The budget was not spent, and the cause was not traced.

A holder that is behind now has a burst of three wide objects, since two fetches at a time did not keep up with 10 Mbit/s at 1% loss. Of nine seeds that skipped, five skip less or nothing, two the same, and two more. The worst still serves 0.83.

## What failed

- A lost tracker's step was first charged to whoever survived. After a tracker and the origin had died, a newcomer then waited 33 s on a small edge. It is the giver's, so it lies within the other origin's half.
- A ceiling is a total, so the room of a place that had lapsed was free before the origin heard of that. While parted it must not be, and 12 had places where 9 fit. A server now takes off what has left since its last report.
- A tracker that changes sides takes its places along, tied or not. One whose holder had since renewed on the old side was still honoured when it came back, and the old side then reused its room. 1 of 100 new partitions had 1.05 of the budget in places. The tracker now compares the place's date with the last that it issued.
- A sum for each second in which notes end was not built. It is exact, but needs both origins' wall clocks, and more in every report. Taking each arrival off the unseen places that would be forgotten first errs only on the safe side.

## What is left

- A survivor still has only half of what was free.
- Places that are granted between the last heartbeat and a parting are not known to the other origin. Its half covers them unless they took over half of what was free.
- Old video and `serve`'s matches still have sums of their own, in `rewind/budget.rs` and `origin/budget/pool.rs`. HLS players' places are still passed between servers.
- Under `serve`, a match with no log is taken to be new. That is wrong for a server with a new disk that hears its partner by TCP and not by UDP.
