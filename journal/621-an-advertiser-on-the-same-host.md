# 621. An advertiser on the match's own host could take a name

**How it showed.** The origin's playlist had `9.ts?advertisement=1`, on the same host as the match. It was carried as `9.ts`, and so shown to viewers who later asked for the match's `9.ts`.
An advertisement with the path of a listed segment also made every name keep its query, which published the origin's token.

**The cause.** A name leaves out the query, since each viewer has a token of its own there. [The first fix](430-an-advertisers-names.md) covered only other hosts.

**The fix.** The origin learns each host's usual query: its keys, and the values of those that have never varied. It does not carry an entry with any other.
Values may change freely within a run of entries, as tokens do. A run ends at `EXT-X-DISCONTINUITY`, which a stitcher puts round advertisements, or where the keys change.
The first usual query is that of the longest run in the first playlist.

Carrying such an entry under its whole query was turned down, since the query may hold the origin's token, and no other viewer would ask for it.

**The cost.** Advertisements with another query now come from the CDN. If the match's own query changes at a discontinuity, in a value that had never varied, viewers use the CDN for ten minutes.
That is how long the old query is remembered. The same follows if the origin starts when most of the playlist is advertisements with another query.

**What is left.** A playlist that has only `8.ts?advertisement=1` and `9.ts?advertisement=1` is, to the origin, just like one that has `8.ts?token=1` and `9.ts?token=1`, which must be carried as `9.ts`.
So is an advertisement that differs only in a value that has varied before, or in any value with no discontinuity before it. No rule at the origin can refuse one and carry the other.
A player could, by comparing part of every segment with its CDN's copy. That would make each segment depend on the CDN, and needs `Range` requests, which sites may forbid.

**The tests** are `nor_can_an_advertiser_whom_the_matchs_own_host_serves` and the three after it, in `crates/server/src/ingest/hls/tests.rs`.

[Such entries are now carried, and players check them](632-a-player-checks-with-the-cdn.md).
