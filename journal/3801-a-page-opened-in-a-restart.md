# 3801. A page that was opened in a restart never got the replay

**Found by** the tenth outside check. Release 0.5.0 has it too. A page was opened on an ended match while its server was down for 10 s. It then said for good that the broadcast had ended, and offered no replay.

**Cause.** A page whose question goes unanswered does not ask again for 30 s, and only at a change of state. The end was its last change, and came sooner.

**Fix.** After the end, a page already asks for statuses, to hear of the next broadcast. It now takes a replay that those offer. That needs no further request, where a timer would have doubled them.

**Tests.** "a page that could not ask for the replay at first gets it" in `web/test/off-air.test.js`, and `player/page_opened_in_a_restart_gets_no_replay.mjs`.
