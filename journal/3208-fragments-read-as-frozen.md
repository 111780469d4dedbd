# 3208. Video in fragments read as frozen

**Found by** our own test (journal 2355). With fragments of 2 s, the dashboard said that apps' pictures were frozen, though they played everything.

**The cause.** An app cannot see its player, and counted every second with no video as a freeze.

**The fix.** A player that has waited and lost nothing has that much more video in hand. So for the next 8 s a wait as long is not counted, unless something is skipped. The first wait still is.

**The cost.** An encoder that stops for a second or two every few seconds reads as less frozen than it is.

**The test** is `a_player_that_is_fed_in_fragments_is_not_frozen`.
