# 1703. Retention went by files' dates

Found by the outside check of 0.5.0, recording 3 and 20. After `cp -r`, 200 pictures of a newer match went before an older one. After a restart, a window of 40 s kept 30.

**Cause.** Age and the window were taken from files' dates, and only the running process's log was spared.

**Fix.** Covers, and the log's position in each record of input, give the order. The records' own dates decide only what those leave open, and give the window, whichever run made it.

**Test.** The seeded model in `log/space/tests.rs`, and `retention_spares_the_window_that_can_be_rewound_though_an_earlier_run_has_part_of_it`. The scripts are `retain_deletes_newer_video_from_a_restored_copy.py` and `restart_lets_retain_cut_the_rewind_window.py`. A first version cut the log to 499 kB of its 875, because a cover lags behind an unpaced pipe.

**Cost.** None is known.
