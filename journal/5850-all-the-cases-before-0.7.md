# 5850. All the cases before 0.7

The cases that are not in `quick.txt` had not run since 0.6.0. They ran on 1d73da24, 25 at a time, on a machine with a load of 100 to 270 on 32 cores and up to half of its time stolen. Of 696, 695 ran: 592 were kept, 48 known, 15 broken, 2 worse and 38 gave no verdict. `tab_opened_in_background_shows_old_video` did not finish. `saturday` was among those kept.

## Two wrong answers, both fixed

- **A pair billed each viewer twice.** The bill took new generations as a sign of being on air, and a standby now has them all. Four cases showed it.
- **A deleted recording stayed.** If its folder was being copied, nothing ordered the deletion once the copy had stopped.

## Tests that had fallen behind

| Test | What had changed |
|---|---|
| `standby_with_a_full_disk_looks_well` | A standby writes all the time. |
| `one_address_downloads_the_page_for_ever` | [All addresses share a limit](4801-a-permit-at-the-edge.md#the-page). On a budget of 4 Mbit/s that is 1,000 requests at once, where 0.6 served 3,000. |
| `hls_players_rewind_across_a_takeover` | A lone survivor waits for SIGUSR1. |
| `match_with_faults_is_not_recorded_whole` | A restarted origin gets the whole match back. It ran out of time before its join, and **was not run again.** |
| `guide_stand_ins` | It is a rig, and was run as a case. |
| `nor_after_three_hours`, of `make slow-test` | The origin grew by 11%, as its sample filled to its bound. The test neither shortened that sample's memory nor read it. |

Two cases of `operator/` lacked `libswarmcast_ffi.so`, which `make programs` does not build. They pass with it.

## Listed, and not traced

- `undeclared_still_picture_cheapens_leases` falls through its floor. It misses on 12 seeds of 24, and 0.6 on one.
- `undeclared_bitrate_sheds_viewers` fails its control on seed 7, at 97.5%, where 0.6 has 99.9%. Both miss on seeds 2 and 4, at 94 to 96%.
- `cut_off_standbys_dead_run_ousts_the_origin` and `standby_cut_off_one_way_ousts_the_origin` left the standby leading in 3 runs of 5. 0.6 passed one run of the first.
- A new case shows that a viewer on HTTP alone misses slides, as in 0.6.

## Failed once, and passed a second run

We suspect the load, and have not shown that.

| Case | Its first run |
|---|---|
| `cut_off_standby_takes_over`, `slow_disks_flap` | Needless takeovers cost 28 and 54 frames. |
| `takeover_under_a_ladder_skips` | Nine pictures were lost, and the sound was then 0.48 s off. |
| `parted_origins_take_a_playlist_back` | An HLS player lost 4 s. |
| `ladder_loses_pictures_at_adverts` | 82 pictures were dropped, with a warning. |
| `queued_viewer_misses_the_end` | One viewer of eight never exited. |
| `unreachable_relay_is_counted_for_ever` | The first viewers played 81%. |
| `ladder_mixes_motion_and_slides` | A viewer lacked 30 pictures. |
| `new_ticket_in_a_pause_loses_the_place` | The picture jumped by 4.6 s, and then by 2.6 s. Only a third run passed. |
| `replay_hangs_at_a_gap_in_the_feed`, `restarted_watch_sets_its_hls_clock_back` | Chromium lagged, and stopped. |
| `no_peers_newcomer_never_finds_standby`, `exit_resets_break_the_cap`, `ladder_keeps_its_first_size`, `ladder_skips_slides_with_no_word`, `burst_is_cut_from_the_recording`, `local_hls_hands_over_old_video_after_a_pause`, `replaced_webrtc_stops_the_player`, `rejected_standby_gives_old_hls_as_live`, `filling_disk_deletes_unsaved_hls_input`, `change_of_rung_at_a_slide_misses_video`, `what_a_page_promises`, `other_lip_sync_skips_eight_seconds` (then known) | No verdict |

## Not settled

These need an idle machine.

- `a_third_rewinds_at_once`: live viewers skipped half of the video, and the origin sent 101% of its cap.
- `picture_restarts_after_the_opening`: 3 pages of 30 skipped.
- `local_hls_is_slow_after_an_encoders_return`: hls.js took 6.7 s, past its floor of 6.
- `six_hls_players_see_no_takeover`: VLC was disturbed before the fault.
- `default_retention_deletes_the_kickoff` ran out of time.
- Eleven of `promises/` said that the machine was too busy: `cap_below_bitrate_accepted`, `first_tcp_viewer_refused`, `lowered_cap_lets_leases_starve_swarm`, `one_network_takes_the_edge`, `one_viewer_resumes_late_after_a_slow_uplink`, `single_viewers_skip_under_churn`, `slowed_lines_skip_under_a_ladder`, `starved_swarm_stays_behind`, `strict_nat_loses_its_place`, `trial_of_better_rendition_skips` and `weak_crowd_harms_watchers`.

## Known issues

None was removed, and three were added. The takeovers' entries that are left still hold where a standby cannot go on from the log, so 59 and 1096 were narrowed to that, and 2611 to unlike feeds. Tests that now pass, such as those of 66 and 3853, passed on 0.6 too, which shows no cause to be gone.
