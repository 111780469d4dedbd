# 1481. A second reading of changed tests

Someone who wrote none of them read each change to an existing test from `46758b48` to `52856ad0`. It was a reading: no fault was planted.

## Weaker

| Test | How |
|---|---|
| `a_dead_edge_stands_in_for_none_of_it` | Seed 2 had to reach 0.99. Now two of six may miss, by any amount. Seed 1 must still pass. |
| `so_does_one_office_that_is_half_of_the_audience` | It is [marked again](1463-the-office-is-marked-again.md), as in 0.4. Its floors remain. |
| `thin_tabs` | One seed of ten may have a `served` of 0.6, where 0.8 was wanted. Its `on_time` is stricter, since all ten must pass. |
| `a_few_addresses_that_flood_an_edge_leave_room_for_one_that_asks_little` | It gained `--bitrate 2Mbit`, so nginx's limit has one part. The default has four. |
| `a_busy_scene_puts_just_enough_beyond_capacity_before_anyone_lags`, `crowds_of_invented_viewers_do_not_cut_short_the_wait_for_a_scene_to_pass` | They wanted a cut 400 ms after the queue filled. A real smoother now fills it, and they wait 3 s and 12 s. |
| `hls_players_keep_to_the_budget` | It wants the origin spared only under a switch that is off. P249 promised that, and was added and struck out within these commits. |
| `object_keys_outlast_four_minutes`, `tracker_shows_a_viewers_pass_on` | They name only objects of four generations, which leaves out streams over 2.4 Mbit/s. |

## Weaker at first, and since mended

- `only_a_busy_thread_with_a_crowd_delays_anything` tried an idle thread, and so passed with no threshold.
- `diagnostics.test.js` had lost two conditions, and `opening.test.js` had doubled a wait.
- No unit test saw that a page's lease has one name at every server. That fix, in `46758b48`, is right.
- `sandbox.py` left programs running when a case timed out.

## As strict

- **The merged rigs.** `crates/lab/src/tun` keeps the old delays, queues, loss, filters and measure of lateness. `dummy_video.py` makes the same packets. But the check of promises now takes its delay line from `swarmcast-lab`.
- **Tests that `--hls` refuses tickets** now want tickets to stay on.
- **Tests of a rule that was changed on purpose:** the catalogue's deletions, and `sums_that_just_suffice_are_not_believed_while_viewers_lag`, which now wants the cut at once.
- **Three that lost their marks:** `viewers_with_no_path_are_told_so_within_ten_seconds`, `invented_viewers_in_many_ranges_keep_no_newcomer_out_of_a_swarm_with_room` and `when_a_slow_stream_outgrows_the_edges_limit_on_requests_the_newest_go`.
- **New constants:** a blackhole's credit of 127, and a budget of 26 Mbit/s for the same nine places.
- **Browser tests** `edge`, `matches`, `rewind`, `states`, `storm` and `storm-script`.

## Promises reworded

P2 and P100 leave out viewers who choose to rewind. P100 also allows the replay after the end. P53 allows larger objects above 2.4 Mbit/s. P54 allows `--hls` with tickets. P156 names another document.
