# 890. Tests that had become weaker

Somebody who had written none of the fixes read every change to a test of 0.3, and to the scripts that show its bugs. These checked less than before. No product code changed.

| Test | What it had lost | Now |
|---|---|---|
| "every peer lies" | Browsers that upload nothing no longer had to receive 100 kB, or meet a liar. | They must again. See below. |
| `a_shortage_that_lasts_sheds_the_newest_weak_viewers_first` | That shedding can reach the earliest viewers | `a_deeper_shortage_sheds_the_earliest_weak_viewers_too` checks that, at a load that needs it. |
| `nobody_is_shed_for_a_deep_shortage_of_under_8_s` | Nobody lagged in it, so nobody could have been shed. | Half of the viewers lag for 7.9 s. Its control does shed, a second later. |
| `a_pause_just_after_program_tables_costs_a_ladder_no_picture` | The pipe, the recording and the export | `media/ladder_loses_pictures_after_a_pause.py` has them. 0.3 exports 36 of its 60 pictures, and this release all. |
| `swarm/crowd_lowers_the_rendition.py` | Any floor on quality | The mean must reach the old 0.96, alone and beside the crowd. It is 0.972 and 0.968. The known issue does not cover a miss of that. |
| `swarm/crowd_and_control.py` | It passed over any group that played nothing. | It passes over relays only. |

**Browsers that upload nothing.** With the old cap of 4 Mbit/s, the old test passed in 4 runs of 4 on a busy machine. But three took 50 to 56 s of the 70 that it allows, because of [a bug that is still open](843-a-ban-is-reported.md#what-is-left).
So `make test` makes the old assertions at 16 Mbit/s, where three runs took at most 14 s, and still checks the picture at 4 Mbit/s.
`browser/polluters_starve_a_small_origins_browsers.sh` is the old test as it was, and `security/scenarios/polluters_keep_out_those_who_upload_nothing.toml` shows the bug on every run. Both are listed with that known issue.

**Changes that were tried, and are as strict.**

- `media/hls_ad_takes_a_later_segments_name.py` still shows its bug on 0.3, with its player 8 s behind: the advertiser was on the screen for 16 s.
- The three tests of polluters in `small_swarms.rs` also pass if polluters [report others](843-a-ban-is-reported.md), as they did in 0.3.
- `small_leases_that_are_raised…` fails if a small lease counts as a renewal.
