# 632. A player checks a segment that was fetched with a query

**How it showed.** After [621](621-an-advertiser-on-the-same-host.md), an advertisement could still take a segment's name if the origin began amid advertisements, or if its query differed only as a token does.
That fix also left honest services to the CDN for ten minutes, when a session's token changed across an outage or a discontinuity.

**The cause.** The origin cannot tell which of its query chooses the video. Only the CDN knows what a viewer's own address stands for.

**The fix.** A name that leaves out a query keeps its `?`. So does the name of an entry that has none, where its host's entries usually have one. All entries are carried again.
Before a player uses such an object, it asks the CDN for 1 kB of it, by the viewer's own address. It passes over padding, which any two segments may share. If the bytes differ, it loads the whole from the CDN.
With hls.js in Chromium, and advertisements that differed only in a token's value, none was shown, and the swarm went on supplying the rest.

**The cost.** Where the origin's segment addresses have a query, each segment or part takes one request to the CDN and its round trip.
The swarm then saves nothing if the CDN refuses `Range`, or for players from 0.3, which do not know the names. Where they have no query, nothing changes.

**What is left.** An origin that begins amid advertisements that have no query, in a match that has one, cannot tell them from a service that gives only viewers a token.
A player could check every name that lacks its own query. Every site that gives its viewers tokens would pay the cost above. [That has since been done](820-a-viewers-own-query.md).

**The tests.** "an advertisement that has taken the name of such a segment is not played" in `web/test/hls-loader.test.js`, `an_origin_that_begins_amid_advertisements_gives_them_none_of_the_matchs_names`
and `a_new_token_after_an_outage_or_a_break_does_not_leave_the_match_to_the_cdn`.
