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

`f36c1329` has since restored both bounds, on the same scenario and seed, and kept the bound on `stalled`. The test passes.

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

## The second search: from `2105f67` to `477948f5`

Someone who wrote none of these 117 commits compared every test with its namesake, listed every assertion that was lost, and looked commit by commit for
tests that came and went. Where a workload had changed, the old one was run against `477948f5`.

### Weaker than before

| Test | What changed | The old form, at `477948f5` | Now |
|---|---|---|---|
| `rtmp_repeated_segments` | It attacked only connections that the origin had accepted | **Fails.** On half-open ones the origin sent 170% of its cap | [`stray_segments.py`](../audit/attacks/stray_segments.py) attacks both, and the origin is fixed |
| `boasting_adverts_from_one_range_…` | In `be6e684b` the honest stopped advertising room | **Fails.** The newcomer is admitted with the liars, and refused without them | Open |
| Eleven tests that [became rates](194-rates-not-certainties.md) | Any two seeds may miss, by any amount, and so may the old ones | **Two fail,** both on seed 2. In `a_third_with_no_path_…` phones get 60% on time. In `viewers_who_have_only_the_edge_…` offices stall for 3.9% of the time | Open |
| `ladder_paused`, `ladder_starved` | They ignored garbled frames, and three frames after every gap | Passes | Restored. The output is decoded afterwards, and every frame is dated by when its bytes came out |
| `slanderers_discredit_no_more_…` | The liars share the victims out, and no longer all accuse everyone | Passes | It tries both |
| `a_tab_whose_network_blocks_udp_…` | Such browsers are now fed, so the claim was turned round. But three of them became one | With three, one is fed and on time | Both are tested |

### As strict, or testing what is gone

| Test | Why |
|---|---|
| `browsers_carry_a_stream_…` and the tests of narrow links | `webrtc_channel` is what `webrtc` was. The bounds are the same, and none is still ignored |
| Two tests of `PrefixLimit` | One moved to `Window`. The other asserted that a prefix cannot borrow, which is now wanted. Five new ones assert that it gives back |
| `hoarded_leases`, for the script that raised leases in steps | It has no limit of 40% on the hoarder's share, but fifteen newcomers must get in where four had to. The script passes too, at 33% |
| The content policy | The same three cases under a tighter policy, and four more. It must also name what is missing |
| `check.rs` | The origin is on port 443. Each fault must still cause exactly the listed findings, which now include the new check |
| `deployment.rs`, `audit/record.py` | They follow the config file and the manifest's format. No assertion changed |
| The RTMP attacks' `converse` | It keeps what it read before a reset, and its callers ask the same of that |
| A browser's first replies | The same two messages, in the other order, and that order is asserted |
| `a_crowd_in_one_prefix_…` | Stricter at both ends: from 1,976 to 2,824, where it was from 1,882 to 4,706 |
| `a_tab_that_reaches_peers_…` | Renamed, with one more case |
| The lab's instruments | One exact comparison of floats became one within a millionth of a kbit/s |
| The loader's "the origin is full" | Its browsers upload nothing. It needs a full origin, and still waits to be told so. One that brings its own upload is rightly let in |
| `Sender::progress`, and browsers' warm-up | The mechanisms are gone. The drills `stalled_disk` and `starved_feed`, and the small swarms of `few_parents`, test what they were for |

**One more was loosened, and put back.** A new test demanded promise 3 of three swarms, and a later change made one of them play 98.2%. `d2f1d2c9` replaced it by a test of twelve, of which two might miss.
A second reading refused that, since the first test had caught a real loss. It is back as it was, beside the twelve, and [the system was mended](245-stepping-down-together.md) until both passed.
