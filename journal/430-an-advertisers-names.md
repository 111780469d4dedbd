# 430. An advertiser could take the names of the match's segments

**How it showed.** The origin's playlist had an advertising break on the advertiser's host, under the paths that the match would use after it.
A viewer whose own playlist had no such break was shown the advertisement in place of the match for 16 s, signed by the origin.

**The cause.** A name left out the host, so that several CDNs could share a swarm. Whoever chose one entry's address could therefore choose any name.

**The fix.** A name keeps its host, unless that is the host of the operator's playlist or of the media playlist. The loader asks for both forms of a name.
The same trick had a second use: two advertisements that differed only in their queries made every name keep its query, and so published the origin's own token. That is now decided for each host.

Two other fixes were turned down. Stitchers renumber segments for each viewer, so the media sequence number cannot be matched.
Carrying nothing from other hosts would lose every site that keeps its playlists and its media apart.

**The cost.** Where the media is on another host than the playlists, only viewers who ask that same host share it. A loader from 0.3 takes such segments from the CDN.

**The tests.** `an_advertiser_cannot_take_the_name_of_a_segment_of_the_match` and its neighbour in `crates/server/src/ingest/hls/tests.rs`, and `audit/cases/media/hls_ad_takes_a_later_segments_name.py`.
