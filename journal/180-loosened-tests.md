# Tests that were loosened

## The problem

The rule is that when a fault test fails, the system is fixed and the test is left alone. Commit `af44199` broke it. It changed when a viewer
leaves a rendition that its line barely carries, and in the same commit it weakened
`a_line_that_barely_carries_a_rendition_takes_the_next_below`:

| | Before | After `af44199` |
|---|---|---|
| `on_time` | At least 0.97 | At least 0.945 |
| `served` | At least 0.92 | Not checked. `stalled` may be 0.11. |

[Journal 157](157-slow-lines.md) shows the loss in its table, but neither it nor the commit's message says that a test was changed. A later
review found it. Over 24 seeds `served` then averaged 0.874, and two runs failed even the new limits.

So someone who wrote none of that history searched the 331 commits from `7020bd0` to `2105f67` for others.

## How

Two scripts listed candidates, and each candidate was read.

1. Every hunk in a test, a test's rig, the audit, the soak or a scenario that lost a number or an assertion: 62 commits.
2. Every test followed by its name, or by its body if it was renamed or moved. This listed the tests that vanished, and the tests of
   whole swarms or processes in which a number, a comparison, a sleep or a retry was added or changed.

The old form of each suspect was then put back and run against the code of `2105f67`.

## What was found

No other test of a fault had its bounds lowered, and no seed was swapped. Eight tests were made easier, each in the commit that changed
the behaviour or right after it. Only two of them say why, in a comment.

| Commit | Test | What was loosened | The old form, at `2105f67` |
|---|---|---|---|
| `8a0edf4` | `a_crowd_in_one_prefix_gets_the_room_that_there_is_and_no_more` | The most admitted rose from what fits to what fits plus `probe_share` | **Fails:** 4,704 are admitted where 2,823 fit |
| `ece5d30` | `browsers_beyond_the_budget_are_all_answered_…` | An overloaded tracker may name 7 parents, not 4 | **Fails** |
| `879a55a` | `among_tabs_a_current_viewer_takes_lanes_from_newcomers` | Three ticks to take the lanes, not two | **Fails:** the second viewer has 2 lanes of 4 |
| `a982db7` | The publish queue's `assert_steady_and_caught_up_by` | Pushes 70 ms apart became twice the stream's rate after a burst of 500 ms | **Fails** in 4 tests of 5. The burst was the purpose of the commit. |
| `100e0ae` | `one_range_cannot_fill_the_origins_seats_or_a_viewers_children` | The squatter need not get a connection to the origin, so that half may attack nothing | **Fails:** it gets none. The same commit added a test in which it does. |
| `e86468f` | `overrun_counts_what_is_sent_towards_a_viewer_…` | The viewer joins at the start, not within 5 s | **Fails:** 0.353 against 0.335, where a tenth more is asked. It tests the lab's measure, not the swarm. |
| `55275ac`, `bd70415` | `a script tag and an element embed it…` | No TCP connection stays open at the origin; then no check; then one for each browser | Not run: each browser now keeps a WebSocket by design |
| `bdfbe54` | `newcomers_displace_no_child_and_others_only_a_few_at_a_time` | The first children are drawn for 60 s, not 2 s | Passes, and **is restored** |

Three more changes look like loosening and are not:

- `c052c04` cut `scenarios/extra/rig-storm.toml` from 4,244 viewers in three groups to 3,100, to fit the machines that ran it. No test uses it.
- `9f4cd97` split one of the audit's checks in two, with the same limit of 3 s for both.
- `1a455a5` has the cheats in the test of nginx's budget fetch the largest object, which is harder on the budget.

Some twenty unit tests went with the mechanisms that they tested, mostly in `100e0ae`, `64d4028`, `0b76df1` and `2753e6e`.
`bd70415` had already restored four checks that those rewrites dropped.

## What this search cannot see

A bound that is written in terms of a tunable moves with it, and changes no line of the test. A test that was first committed with a
bound fitted to the result has no stricter past to compare with.
