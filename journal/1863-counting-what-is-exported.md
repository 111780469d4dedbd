# 1863. Saved sound was left out without a word

**Found by** the outside check of 0.5.0, reports 4. Of 752 saved frames, 463, 658 or none were exported.

**The cause.** Only MPEG-TS had its jumps closed before it was packaged. FLV met the live packager's rule, which drops sound that is too old to play.

**The fix.** FLV is retimed too. A `Ledger` also counts each take's frames as they are read and as they are packaged. A difference with a known cause is named. One without makes `export` exit with 1, after it has written the rest.

Reporting only the packager's list of dropped tracks would have been less code, but three of the four losses were on no such list.

**Tests.** `all_of_flvs_sound_is_exported_whatever_its_timestamps_do`, `sound_that_is_left_out_is_counted`, `a_loss_with_no_known_cause_fails_the_export_and_leaves_the_rest`, `export_drops_saved_sound.py`.
