# 3921. A timeline stopped where the page was cut off

**Found by** the tenth outside check. Release 0.5.0 has it too. A page was cut off from second 15 of a 45 s match until after the end. Its replay seemed to be 15 s long, and a seek to second 35 showed second 14.

**Cause.** At the end, a page with video in memory took its newest for the broadcast's last.

**Fix.** A page that had no video for 8 s before the end asks for a lease, once a status offers the replay.

**Cost.** One lease for each such page, which is every page if a match is ended in a break.

**Tests.** "after 30000 ms with no video, the timeline of an ended match goes to 145" in `web/test/rewind-start.test.js`, and `player/page_cut_off_at_the_end_has_a_short_timeline.mjs`.
