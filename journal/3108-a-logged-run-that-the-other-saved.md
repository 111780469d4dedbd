# 3108. A join repeated a logged run that the other origin had saved

Found by the seventh outside check. One origin had a run only in its log, because of a full disk or `--retain`. The join played that twice, and sometimes before the kick-off.

**Cause.** Logged groups were never compared with saved ones.

**Fix.** Two that have the same keyframe within 10 s are one, if a still picture has the same sound too. A run is left out if the other folder has all of it.

The first version chose group by group, so as to fill gaps from the log. The seventh outside check showed that the clocks then placed the rest: with feeds 4 s apart, 50 pictures were lost and others disordered. A logged group no longer cuts a saved one short either.

**Tests.** `a_logged_run_is_left_out_only_if_the_other_origin_saved_all_of_it` and `join_repeats_a_log_whose_input_the_other_saved.py`.

**What is left.** Under a ladder or with two encoders no keyframe is the same. Dates alone [have dropped video before](1867-a-join-dropped-a-run-of-0-4.md), so both are kept. So is a run that has anything which the saved input lacks.
