# 1789. A jump in a backlog made the rest pass for new

Listed as known issue 1027, and shown by the second outside check of 0.5.0. After a jump of 100 s, pictures played over 8 s old.

**Cause.** Any jump ahead was taken for an encoder dropping its backlog.

**Fix.** That can skip only as far as the present. A jump that goes over a second beyond it keeps the lag, unless a pipe was silent first and so may have a new writer.

**Test.** `timestamps_that_jump_beyond_the_present_keep_a_lag_unless_a_pipe_may_have_a_new_writer`, and `jump_in_a_backlog_passes_for_new.py`.

**Cost.** None is known. A shorter jump sends the same bytes at the same times as dropped frames do, and stays a known issue.
