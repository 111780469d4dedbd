# 1939. A slow spell ended the replay

**Found by** the outside check of 0.5.0, player 1. A replay of 70 s said that it had ended at second 10, and a rewound viewer was moved 62 s ahead.

**The cause.** A lease that ran out before its first object had come looked like one with no objects.

**The fix.** After such a lease the reader asks again from the same place.

**The test** is in `web/test/rewind-faults.test.js`, beside `player/slow_line_ends_the_replay_or_skips_the_match.mjs`.
