# 448. A paused HTTP player was cut off

**How it showed.** With keyframes of some 500 kB, 3 of 10 players that stopped reading `/stream.ts` for 30 s lost their connections.

**The cause.** A socket that calls itself writable has a third of its buffer free, and no more. A frame of CMAF is written whole, so a large one blocked, and timed out after 10 s.

**The fix.** MPEG-TS is written 48 kB at a time, each piece only if there is room before the deadline. A response has no timeout once it has begun. None of 10 players was then cut off.

**The cost.** A player that pauses can get the first part of a large frame, and then the next keyframe. That was already so for a stream that is carried as MPEG-TS.
MP4 cannot be cut, so there one large chunk may be finished when the player wakes. It is reported as late.

**The tests.** `a_large_keyframe_for_a_paused_player_is_given_up_at_its_deadline_between_packets`, and `audit/cases/media/paused_http_player_is_disconnected.py`.
