# 2755. A replay in mid-match

**Found by** the fourth outside check. With `--rewind`, an origin whose own pipe had closed said that the match was over. HLS players stopped, and apps left at half-time.

**Cause.** It served the replay whenever its input had ended, and apps believed either origin's "over".

**Fix.** One that stands by serves the replay only once its copy holds the signed end. Until then it stays a standby, and it exits once the other has had input for 10 s more. Apps take a pair of plain origins for over only if all that answer say so.

**Tests.** `core/closed_pipe_says_over_at_half_time.py`, and `a_pair_of_plain_origins_is_over_only_if_all_that_answer_say_so`.

**Cost.** A standby that never gets that end does not turn its page to the replay.
