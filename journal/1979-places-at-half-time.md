# 1979. At half-time HLS players were let in beyond the budget

**Found by** the third outside check. Entry 1838 had brought it in. Six more got in every 33 s, and drew 10.4 Mbit/s of a budget of 6. Nothing was billed.

**The cause.** A newcomer took a place as for a replay, which lapses after 30 s. Its later questions went to the running origin, which holds no lease while there is no video.

**The fix.** Such a session's questions renew that place until the log grows. Then they go to the running origin.

**What stays.** A free stream's live playlist lists segments outside the player's folder, so nginx does not ask about them, and they are not billed: known issue 1980. Players of the first half hold no place while no video comes, and a newcomer may be refused when it comes again.

**The tests** are `half_time_lets_in_players_beyond_the_budget.py` and the one in `gateway/hls/admission.rs`.
