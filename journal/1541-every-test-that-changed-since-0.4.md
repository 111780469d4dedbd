# 1541. Every test that changed since 0.4

Earlier readings ([1055](1055-a-second-reading-of-reports-and-feeds.md), [1270](1270-a-second-reading-of-the-changed-tests.md), [1481](1481-a-second-reading-of-changed-tests.md)) each took a range of commits, and left some between them.
This one compared `b1cd8a3c` with the release: each Rust test and helper by name, token by token, and then `web/test`, `audit` and the marks. Its reader wrote none of them.
Mere ports are left out, such as a new field or a flag that is now needed. **New** means that no earlier reading lists it.

## Weaker, and now mended

| Test | What it had lost | Now |
|---|---|---|
| `a_busy_scene_puts_just_enough…`, `crowds_of_invented_viewers_do_not_cut_short…` | They waited 3 s and 12 s for a cut | They want it 400 ms after the real queue fills, and none before |
| `so_does_one_office…`, marked as in 0.4 | One lucky run of two made it pass, and `served` had no floor | All six must hold for it to pass, and none may be under 0.94. In five draws the least was 0.971 |
| `a_dead_edge_stands_in_for_none_of_it` | Two seeds of six could miss 0.99 by any amount | None may be under 0.95. **It is still weaker,** since seed 2 had to pass. But of 72 seeds, 0.4 misses five and so does this code, with worsts of 0.958 and 0.960 |
| `the_viewer_takes_over_what_is_left_of_the_lease…` | `Withheld` was only renamed. What went was the check that a renewal names the page's lease, which another unit test has since taken up | It also wants a request for another lease to go out |
| `rtmp_is_carried_as_cmaf_and_needs_no_ffmpeg`. **New** | It read only the log, and not the default export | It reads both |

## Weaker, and left so

| Test | How | Verdict |
|---|---|---|
| The hand-over in `opening.test.js`. **New** | It wants one source and no skip only if the core's first step took under 3 s, which was 4. It also visits up to five times, so an opening that failed every other time would nearly always pass | Too lax to guard the opening alone. `viewer/tests/opening.rs` has the core's side with no such allowance |
| `a_tab_whose_line_is_filled_by_its_first_fetch…` | Ten seeds of 12 at 0.8 became [a mean of 0.83 and a floor of 0.72](1103-what-the-merged-servers-broke.md#the-thin-tabs) | Sound: it catches a planted fault |
| `thin_tabs` | [One seed of ten](1464-thin-tabs-over-ten-seeds.md) may have a `served` of 0.6 | Sound |
| Two tests of SRT, six of transcoding, five cases of `media` and the attacks' export. **New** | They export `--rendition 0` | Right for what was sent. They no longer try the default export |
| `a_prefix_that_floods_a_tab…spends_no_other_tabs`. **New** | The test now keeps a quota for each tab itself, so its second half cannot fail | Harmless while each mailbox has its own |
| `a_separate_tracker_takes_passes_as_they_are_shown_to_it`. **New** | Replies are sealed, so it tells an answer from a refusal by its length | Slightly weaker |
| Four tests in `forwarding`, `package` and `watching`. **New** | Either of two tabs may be the one that forwards | Sound: the origin chooses |
| `a_few_addresses_that_flood_an_edge…`, `hls_players_keep_to_the_budget`, `object_keys_outlast_four_minutes`, `tracker_shows_a_viewers_pass_on` | Narrower, as 1481 says | Agreed |
| `storm`, `storm-script`, `edge` and `diagnostics` in `web/test`; four of the cutoff's unit tests, deleted with their rules | As 1270 says | Agreed |

## As strict, or stricter

| Test | Change |
|---|---|
| "destroy frees everything", in `library.test.js`. **New** | It forgets the first player's pictures before it starts the second. Promise 2 is of one viewer, each player's order is still judged, and old pictures can no longer pass for the second's |
| Eight tests of `backlog.rs`, deleted. **New** | `other_clock.rs` and `dating/tests.rs` have each case or more. Two wanted a writer that stays late to be believed, which is now refused on purpose |
| `a_socket_that_brings_no_reply…`, `what_an_idle_connection_acknowledges…`, `a_name_has_exactly_one_spelling`, `so_is_a_run_of_short_scenes…`. **New** | Other constants, for rules that changed: the back-off, a cap of 12 Mbit/s for 20, numbers under 10⁹, scenes of 2 s for 3 |
| Tests and cases that doubled `--retain`. **New** | The input now shares it with the log |
| The full disk, in `audit/match` and for P40. **New** | They follow P137: the origin stays on air, where it exited |
| Five that were renamed or moved: SRT's packets, an older log, a ladder's early sound, a listener's refusal, a pass shown to a tracker | The same assertions, or more |
| `so_are_a_handful_on_data_channels`, `a_trial_that_crowds_out…`, `viewers_with_no_path_are_told_so…` | The same limit on more seeds |
| Seven tests of listeners, `hostile/memory.rs`, `forged_tickets`, `catch-up.test.js`, the small window with no twin, the hidden giver and the one with no SIMD | Ported, or mended since |
| Eight tests of release 0.3's protocol, or of `--hls` refusing tickets | Rightly deleted |

## From `a9a36b9c` to the release

No existing Rust or browser test was loosened or deleted.

| Test | Change | Verdict |
|---|---|---|
| The floor of `crowd_lowers_the_rendition.py` | A quality of 0.95 became a cost of at most 0.035, since 0.4 misses the first too | **Weaker:** two ruined runs passed. It now has a floor of 0.85 as well. The least seen is 0.901 |
| `rewind_on_a_pair_of_servers.mjs`, which is new | Its takeover went from 15 s to 20, and a replay may start 2 s late | **Eased** after its first runs |
| `still_in_picture_in_picture_grows_old.mjs` | With no twin, the window may be closed | Follows [the product](1042-no-window-without-a-twin.md) |
| The audit's broadcasts | A separate tracker counts as a server | Follows P87 |
| `cheat_at_the_edge`; the audit's programs; `crowd_and_control.py` | A process for the cheat; a session for each; a scenario with no control is left out | As strict |
| `hls_players_keep_to_the_budget.py` | It wants the origin spared again, the bill within 10%, and no player lost with a tracker. It no longer counts refusals as its servers stop | Stricter |
| `forged_tickets`, `tracker_shows_a_viewers_pass_on.py`, two cases of forged offers | They check that what they send is understood | Stricter |

## Marks

Three are new, all on new tests: `a_feed_that_is_late_from_its_first_frame_is_not_played_late`, `ladder_skips_slides_in_h265.py` and `syn_pulses_at_an_unprivileged_origin.py`. One new test is ignored for its length, `so_does_the_two_millionth_browser`.
Sixteen marks have gone. No test that passed in 0.4 is marked now.

Two regressions are still known issues: a hiccup misses in one run of 24, and browsers stall near live, which has no test.

## Promises

All 130 of 0.4 keep their numbers. Five are reworded.

| Promise | Change | Narrower? |
|---|---|---|
| P2 | The 8 s do not hold for a viewer who chooses to pause or go back under `--rewind` | Yes, by choice |
| P100 | The same. The replay after the end is also exempt, though the viewer need not have chosen that | Yes |
| P53 | Above 2.4 Mbit/s an object may be over 152 kB | Yes |
| P54 | `--hls` may be used with tickets, and players then need one | No |
| P87 | With `peers none`, a viewer also calls the broadcaster's trackers, and not only the origin and the edge | Slightly: no other viewer learns its address, but a tracker does |

## A second reading

Someone who wrote none of these read them, and ran none.

| Test | Verdict |
|---|---|
| The two tests of admission | Stricter than in 0.4. The limits of 3 s and 12 s stand, and nobody may be cut before the queue fills |
| `so_does_one_office…` | Stricter than in 0.4. It allows two misses and nearly always has two, so it sits on its limit |
| `a_dead_edge_stands_in_for_none_of_it` | The floor holds for all six seeds. Agreed that seed 2 is still weaker than in 0.4 |
| `the_viewer_takes_over_what_is_left_of_the_lease…` | As strict. `viewer/tests/edge.rs` does check that every renewal names the page's lease |
| `rtmp_is_carried_as_cmaf_and_needs_no_ffmpeg` | Stricter: the same assertions on both exports |
| `crowd_lowers_the_rendition.py` | Both bounds hold for each seed, and the case itself wants means of 0.96. **One seed may still fall to 0.85, which was 0.95** |
| `machines.test.js` | As strict. A failed command now shows its output |
| `storm.test.js` | Unchanged. The tracker that dies in its third storm now has its share of the crowd, which is harder |
| `a_viewer_that_left_the_edge_for_a_closed_port…` | Stricter. It adds 3 s of lost requests, and then allows 4 s where it allowed 5 |
| `rewind_on_a_pair_of_servers.mjs` | **No longer eased:** both limits are restored. It has passed so only once |
| The audit's backups skip `*.new` | As strict |

No promise has been struck out or narrowed since `a9a36b9c`. P300 to P303 were missing from the list.
P63 keeps its words, but the manual no longer makes it for a large audience: a lower budget can take two minutes to hold, and not 25 s. That is now a known issue.
