# 1828. A returning server copied no replay

**Found by** the outside check of 0.5.0, in its reports on HLS and `serve`. A server came back on an empty disk, the other was lost 30 s later, and the replay was gone.

**The cause.** The copy ran only while a match was on air, or somebody asked for it. Also, one failed call passed for having caught up, and a failed write was dropped in silence.

**The fix.** `serve` gives each match that has had video a turn. An origin that had more is waited for through 6 s of failed calls. A copy that cannot be stored raises `rewind_not_copied`, and after a failed write viewers are sent to the other origin.

The third outside check found that a first player could get half a replay: the copy counted as caught up before its last records were indexed. It now waits for that.

**The cost.** At each start both servers index every old match once. To bound their memory, the next match waits for a 120th of the last one's length, so twenty matches of two hours take twenty minutes besides the copying.

**Tests.** `a_call_that_fails_is_not_taken_for_having_caught_up`, `a_copy_that_cannot_be_stored_is_reported_and_made_once_it_can_be`, `first_player_after_a_restart_gets_half_a_replay.py`, `replay_is_not_copied_until_asked_for.py`, `replaced_server_admits_a_withdrawn_tracker.py`.
