# 3154. hls.js gave up if it was opened on the viewer's own HLS at half-time

**Found** as what [the fix for players already watching](2853-half-time-ended-local-hls-players.md) left.

**The cause.** There is no fresh segment to list, so its request was held, and it gives up after a minute.

**The fix.** After 15 s, a page's script gets a playlist of one segment that is marked as a gap, and then the same every 5 s. It has the number before the first fresh one, and no video is given for it.
hls.js then showed the second half from its first picture: with a ladder, with keyframes 10 s apart, and where `watch` had had no video at all.

**What is left.** Shaka cannot begin on such a playlist. It waits 10 s for each of two tries, so it is not given one, and still starts if video comes within those.

**Tests.** `a_newcomer_that_would_give_up_gets_placeholders_…`, `local_hls_player_opened_at_half_time_gives_up.mjs`, and `shaka_opened_at_half_time_gives_up.mjs`, which is marked.
