# 3009. A new ticket lifted a script's limits

**Found by** the seventh outside check.

A site set `element.player.maxUpload = 0`, and later a new ticket. Four pages then forwarded 1 MB in 25 s.

**Cause.** A new ticket makes a new player, which got its limits from the menu and the attributes alone.

**Fix.** The element notes what it has set, and carries over whatever a script has changed since.

**Test.** `player/new_ticket_lifts_the_upload_limit.mjs`.

**The eighth outside check** found that the menu of qualities also set the upload limit. It no longer does. The test is `player/quality_menu_lifts_the_upload_limit.mjs`.
