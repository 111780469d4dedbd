# 1943. There was no way back to a broadcast that had resumed

**Found by** the outside check of 0.5.0, player 13. A rewound viewer was told that it was a replay, and `goLive()` did nothing.

**The cause.** Only live video cleared the end, and the viewer had left the swarm.

**The fix.** A lease that is not over, and reaches beyond the old end, clears it too.

**The test** is in `web/test/rewind-faults.test.js`, beside `player/rewound_viewer_cannot_return_to_a_resumed_broadcast.mjs`.
