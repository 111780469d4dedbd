# 1935. A new ticket changed the language

**Found by** the outside check of 0.5.0, player 11. A viewer who had chosen French heard English.

**The cause.** The element gave its next player neither track.

**The fix.** It keeps both until its link changes.

**The test** is in `web/test/renewal.test.js`, beside `player/new_ticket_changes_the_language.mjs`.
