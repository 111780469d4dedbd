# 1938. Old cues fired after a pause

**Found by** the outside check of 0.5.0, player 15. Five cues fired for breaks that were long over.

**The cause.** Every cue behind the playhead counted as reached.

**The fix.** A cue is dropped if it ended over 2 s ago and none of it was played. One with no duration still fires.

**The test** is in `web/test/timed-events.test.js`, beside `player/old_cues_fire_after_a_pause.mjs`.
