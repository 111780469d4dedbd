# 2656. Chromium's own player failed at a takeover

**Found by** `six_hls_players_outlast_a_takeover.mjs`, three times of three. Release 0.5.0 passes it, so [listing the piece that was growing](1834-the-hole-at-each-takeover.md) had caused this.

**The cause.** That player finds its place in a new playlist by date. After a segment of 0.32 s and a leap of 1.7 s, it fetched the short one again, and failed on its timestamps. After one of 0.96 s it did not. Short segments with no leap did no harm, nor did a leap after a whole one.

**The fix.** Its playlists have no dates. Stretching the short segment, or hiding the leap, would have told every player something false.

**The cost.** An edge fetches one more copy of a playlist. Behind a plain cache, on plain HTTP, a script in Chromium cannot be told from that player, and gets no dates either.

**Tests.** `chromium_fails_after_a_short_segment.mjs`.
