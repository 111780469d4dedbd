# 3100. Two late feeds left a hole in the replay

Found by the sixth outside check. When the encoder's one uplink fell to half its rate, 21 to 31 s were in neither origin's log. [Journal 2611](2611-a-late-encoder-kept-relief-away.md) had caused it.

**Cause.** An origin stopped signing a late feed if its partner had any input. A takeover begins at video that was made after that moment, so the logs lost the whole lag, and viewers gained nothing.

| Option | Judgement |
|---|---|
| A flag in the heartbeat | Not built. An origin of 0.5 refuses a heartbeat with a field that it does not know. |
| Hold the video, and sign it if nobody takes over | Not built. A late standby does take over. |
| **A standby does not count video that is too old as input** | It needs no new message, and stops that takeover too. |

**Fix.** The last, in `ingest/relief.rs`. It holds only for video that was made while the other still had input, so a late standby still takes over from a dead feed.

**Tests.** Those in that file. `two_late_feeds_leave_a_hole_in_the_replay.py` now loses nothing, and `standby_never_relieves_a_slow_feed.py` still passes.
