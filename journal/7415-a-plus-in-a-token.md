# 7415. A plus in a token

**Found by** the outside check of 0.7.0, among the mismatches of its reports. `EXT-X-DEFINE:QUERYPARAM` was decoded as a form is, so a `+` in a token became a space, and a CDN would refuse every segment.

**The fix.** Only percent signs are decoded, as the HLS draft says.

**Test.** `a_plus_in_a_token_from_the_playlists_query_stays_a_plus`.
