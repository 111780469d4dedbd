# 1934. An expired ticket lost the viewer's place

**Found by** the outside check of 0.5.0, player 10. After a late renewal a replay went to its last second, and a rewound viewer to live.

**The cause.** The refusal ended the playback, which held the position, before the element read it.

**The fix.** The position outlasts a refusal, and the element keeps it until its link changes.

**The test** is in `web/test/renewal.test.js`, beside `player/expired_ticket_loses_the_place.mjs`.
