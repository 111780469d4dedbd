# 1976. A second reading of the tests that changed after 0.5.0

Somebody who wrote none of these changes read every test, audit script and limit that was changed, deleted or marked between 545eb595 and 9a14645a. A verdict comes from reading, unless it names a run.

No test that passed before was marked as ignored or as expected to fail. No seed was dropped.

## Weaker than before

| Test | Change | Verdict |
|---|---|---|
| `swarms_keep_every_promise_through_bursts_competing_tcp_and_hiccups_too` | Seed 1000001 moved to a new test, in which the latecomers may miss their limit on 2 of 12 draws. | **Not as strict, and not accepted.** The old test fails on the new code, with 0.756 against 0.8, and the new one excuses that very run. `seeds.rs` would not excuse a miss in the first draw. Journal 2308 does not say that the draw which misses is the old test's. The shortfall is not new: release 0.5.0 misses on 2 of 24 draws, with 0.683 and 0.756. So it is an open bug. Fix it, or list it and mark the first draw as expected to fail. |
| `the_newest_confirmed_record_survives_a_crash_while_retention_deletes` | Deleted with the log's own retention. | **Its fault is gone.** It crashed the disk at every step of a deletion. No unit test crashes `log/space`, which now does all the deleting and writes notes of it. |
| `retention_spares_the_newest_intact_record_though_damage_follows_it` | Moved to `log/space`, on real files. | **One of its two faults is gone.** The damage stays, and the assertion is more exact. The crash at every step does not stay. |
| `retention_leaves_the_log_room_for_the_window_that_can_be_rewound` | Replaced by `retention_spares_the_window_that_can_be_rewound_though_an_earlier_run_has_part_of_it`. | **Its limits are gone.** It required shares of 128 MB, 3 GB and 700 MB. The new test retains 0.8 MB and its script 32 MB, so neither shows that a window raises the log's share above 128 MB, as a real one must. |
| `operations/parted_servers_lose_nothing.py` | It deletes by id, but only if one match has the name. | **A little weaker.** If two have it, it still deletes by name. That is now always refused, and the script passes over refusals. So namesakes are no longer deleted under its faults. It should pick one of them by id. |
| Known issue 1620 | Taken off the list. | **No test was found for the fix.** None runs `check` on a match under `serve` that lacks the kernel's limit. |
| Known issue 1504 | Taken off the list. | **Thinly shown.** The model of tickets is new, but no entry says that it fixes this issue, which showed only now and then. One run of its case was stopped after seven minutes, before its verdict. |
| `players_that_leave_while_there_is_no_video_give_their_places_back`, itself new | Half of the places must come back, where all had to. | Looser, for a sound reason. To free them all dropped players that had only closed their sending side. Its script is unchanged, and passes. |

## As strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| `access/expired_ticket_plays_a_deleted_match.py`, `access/reused_name_plays_the_removed_paid_match.py`, `serve/refused_delete_happens_at_the_next_start.py`, `serve/full_disk_refuses_to_delete_a_recording.py` | They delete by id. | As strict. Release 0.5.0 exits with 1 in each. |
| `operator/check_passes_a_standby_that_needs_no_ticket.py` | It needs all three safeguards, where any one did. | Stricter. Release 0.5.0 exits with 1. |
| `ingest/_camera.py` | A line that the formatting broke is mended. | It is the original code again. Release 0.5.0 exits with 1 in `departed_players_fill_watchs_port.py`, which uses it. |
| `hls/folders_of_release_0_5_lose_something.py`, itself new | It no longer asks for three fields that were optional, and requires the others. | As strict. Release 0.5.0 gives all 14 saved answers. |
| `sandbox.wait_for` | It returns the value that ended the wait, and does not ask again. | Same limits of time. |
| `operations/serves_bill_falls_behind.py` | It also fetches a segment, since a replay is now billed by segment. | Same crash and assertions. Release 0.5.0, which had this fix already, exits with 0. |
| `operations/bad_matches_spare_the_others.py` | It asks for the playlist under the match's id. | As strict. `namesakes.rs` checks the redirect from the name. |
| `operations/trackers_and_relays_carry_every_match.py` | It takes the match's path from its page. | As strict. |
| `attacks/local_http.py` | It takes its segment from the playlist. | As strict. |
| `uncached_hls`, `hls_through_takeovers`, `edge_playlist_alternates.py`, `an_edge_finds_the_playlist_when_…`, and one test each in `edge.test.js` and `standby.test.js` | They pass `--hls-outside-budget`. | Same faults and limits. The flag gives the old behaviour, and a new test has the new default. |
| `polluters_hold_a_small_origin.toml` | Two floors of 0 became 0.01 served and 0.05 on time. | Stricter. The old ones could not fail. |
| Known issue 61 | A floor rose from 0.85 to 0.89. | Stricter. |
| Known issues 1026, 1027, 1055 and 1560 | Each names a new test that is expected to fail. | Stricter. They had none. |
| Known issues 1540, 1541 and 1671 | Taken off the list. | Each has a fix and a new test. |
| `check_promises` | A busy machine no longer excuses wrong bytes, wrong order or a crash. | Stricter. |
| Promise P207 | It speaks of pictures, promises no repeat, and allows a skip of 8 s if nothing lines up two encoders. | Stricter on repeats. The skip is a new cost. |
| `quick.txt` | Cases were added, and none removed. | Stricter. |
| `scripts/lists.py` | The README's limit of ten issues is gone. | Sound. It now lists every open bug. |
| `scripts/layers.py` | New modules have layers, and `http_client` is one higher. | Same rule. |
| `a_deletion_that_is_repeated_does_not_take_a_namesakes_recording` | Deleted. | Stricter in its place: `serve/model.rs` asserts that no request by name deletes any recording. |
| `an_earlier_deletion_spares_a_recording_that_an_old_disk_made_under_the_same_name` | It deletes by id. | As strict. |
| `a_recording_that_is_restored_is_not_deleted_again`, itself new | Rewritten for receipts in the list. | Stricter. It adds a restart and a restored list. |
| `a_new_session_goes_on_only_from_later_video_whatever_its_rendition` | Replaced by `a_successor_repeats_nothing_…`. | Stricter. It keeps the same run, another rendition and an earlier run. The old one let a later run repeat video, which was the bug. |
| `the_log_keeps_the_newest_records_and_stays_within_its_retention` | Deleted with the log's own retention. | Covered. The model in `log/space` has the upper limit and the order, and `retain_bounds_the_input_and_the_log_together_…` a lower limit. |
| The other six tests in `crash_tests.rs` | They give a segment's size in place of a retention. | As strict. It is 500 bytes, as before. |
| `the_log_is_not_trimmed_where_the_saved_input_has_been_damaged` | All of the damaged run's log must stay, and the next run's first file must go. | Stricter. |
| `input_that_was_cut_short_after_it_was_synced_…`, `a_block_that_cannot_be_read_costs_no_other` | They follow a new call, and a new filler for unreadable blocks. | As strict. |
| `what_is_written_but_not_synced_is_not_offered` | The bytes are added after the archive has loaded, and it waits five rounds. | As strict. The archive now syncs what it finds at its start, so the old order had no unsynced bytes. |
| `the_file_ends_at_a_piece_that_no_stream_could_have` | Renamed. The good line after a bad one is now kept. | As strict. The same two bad pieces are refused. |
| `nothing_that_a_lost_encoder_had_sent_is_sent_again` | It drives the switcher with pictures. | Stricter. It keeps 1,400, 1,600 and 10 ms, and requires the very next picture. |
| `an_exported_file_runs_on_through_a_new_encoder_…` | The file must begin at zero. | As strict, and still byte for byte. |
| `it_passes_a_sound_broadcast_and_names_a_closed_port_or_a_bad_certificate` | The origin is restarted to take a certificate for another name. | Stricter. It has the same findings, and the refusal on air. |
| `a_few_addresses_that_flood_an_edge_leave_room_for_one_that_asks_little` | It runs again at the default rate, with a limit of 300. | Stricter. The old run keeps its limit of 400. |
| `a_file_has_one_spelling`, `a_seek_begins_at_the_keyframe_before_it_…`, the wire's messages | More inputs. | Stricter. |
| `fallback.test.js` | The old browser has a ticket, and one with none must get no fallback. | Stricter. The old test required a breach of P105. |
| `own-hls.test.js` | No fallback may play before the button is pressed. | Stricter. |
| `hls-store.test.js`, `hls-loader.test.js` | Names are hashed. One new test is expected to fail. | As strict. The expected hashes come from another implementation. |
| `what_has_expired_is_not_listed_…`, itself new | It expects 0.250 s in place of 0.500 s. | As exact. The open segment has one generation. |
| `an_origin_on_an_old_disk_gives_no_number_of_its_window_again`, itself new | It is no longer expected to fail, and compares the listed numbers. | Stricter. |
| `an_edge_with_a_budget_has_no_playlist_…`, itself new | It asks as the edge, with the flag and without. | Stricter. |
| New tests of withdrawals, parted edits, a standby with no tickets, the switcher and UDP | More assertions or inputs. The viewers have a ticket, the backup begins at its first frame, and empty reads are not counted. | As strict, or stricter. Only the switcher's new cases, of a late backup, need not be lined up. |
| Other unit tests, fixtures and fuzz targets | They follow new fields and arguments. | No assertion, input or limit changed. |
| `access/replay_and_rewind_count_a_ticket_apart.py` | The replay is joined from the addresses that were let in last. | As strict. Release 0.5.0 exits with 1. A first edit, which always used the live addresses, made it exit with 2. |
| `reports/hls_languages_follow_the_encoders_order.py` | It uses the rig's measure of pitch. | Same limit of 700 Hz, though under 0.35 s of sound is no longer judged. Release 0.5.0 exits with 1. |
| `media/hls_fresh_tokens_restart_every_track.py` | It reads the boxes from the log, and not from an export. | As strict. Release 0.5.0, which had this fix already, exits with 0, as does the new code. |
| `hls/folders_of_release_0_5_lose_something.py`, again | It reads the bills before it plays the replays. | As strict. Release 0.5.0 still gives all 14 answers. |
| `a_group_that_each_origin_has_a_part_of_is_joined_whole`, the tests of `sound_pace.rs` | Their code is shared with new tests. | As strict. |
| The model of joins | Seed 9464 is added. | Stricter. |
| `check_promises`, and known issues 1285 and 1601 | Every run with an edge judges the bill to 3%. The issues name tests. | Stricter. |
| The simulator's garbler | It leaves the new `lost_bytes` alone. | It garbles all that it did. The new field is not covered. |
| Promises P524 and P528 | They follow the fixes to replays and to the edge's keys. | P528 is stricter. P524 holds a place for less time, but has every segment checked. |
| Known issues from 2000 on that were taken off the list | Their scripts must now pass. | Stricter. Those scripts were not edited. |

## What was done about it

- The soak's test is as it was in 0.5.0, with the rate beside it. Its default draw passes again because later changes moved the draws, and not by a fix. The shortfall is known issue 2521.
- `parted_servers_lose_nothing.py` deletes each namesake by its id.
- The missing tests of retention are known issue 2522.
