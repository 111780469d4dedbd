# 7304. Subtitles ran early after a change of encoder

**Found by** the outside check of 0.7.0, connectors 3. A file's cues were 4 to 6 s early for the rest of the broadcast.

**The cause.** A part's place was the date of the first part that aired, plus its distance from the first that was read. So what a joint skipped counted twice. A backup's greater delay was not taken off.

**The fix.** The skip counts once, and a `Joint` carries the delay that was measured. If none was, the encoder is taken to be as late as the last of its role. So an error cannot outlast the main encoder's return.

**What stays.** Cues are early by a backup's delay while that has never been measured.

**Tests.** `a_files_cues_follow_each_encoders_delay_and_no_error_outlasts_the_main_ones_return`, and `subtitles_run_early_after_a_change_of_encoder.py`.
