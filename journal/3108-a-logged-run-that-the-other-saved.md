# 3108. A join repeated a logged run that the other origin had saved

Found by the seventh outside check. One origin had a run only in its log, because of a full disk or `--retain`. The join played that twice, and sometimes before the kick-off.

**Cause.** Logged groups were never compared with saved ones.

**Fix.** Two that have the same keyframe within 10 s are one, and the better copy is kept. A still picture must have the same sound too.

**Tests.** `a_logged_run_adds_only_what_the_other_origin_did_not_save` and `join_repeats_a_log_whose_input_the_other_saved.py`.

**What is left.** Under a ladder or with two encoders no keyframe is the same. Dates alone [have dropped video before](1867-a-join-dropped-a-run-of-0-4.md), so both are kept.
