# 1835. After one rendition's gap, players stalled between renditions

**Found by** the outside check of 0.5.0, hls 8. hls.js and Shaka stalled for 7 to 10 s at a change of rendition.

**The cause.** Each rendition counted its own segments and discontinuities, and players match renditions by those.

**The fix.** Another rendition's pieces stand in for the gap, and one rendition's discontinuity is in all.

**A wrong guess.** We first let the others have it one segment later, since theirs may be cut first. hls.js then went back 1.8 s: it aligns playlists at the discontinuity. So the jump is noted as soon as it is seen.

**Tests.** `after_a_gap_in_one_rendition_all_have_the_same_numbers_and_breaks`, `players_stall_between_renditions_after_a_gap.mjs`.
