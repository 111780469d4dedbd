# 1422. Tickets and leases for players that know neither

An HLS player fetches its master playlist once, and then one address for ever. If all share that address, no ticket can expire and nobody can be counted. If each has its own, every reload misses the cache.
Segments are easy: their folder is a secret that only a playlist gives.

| Option | Result |
|---|---|
| AES-128, with a key for each ticket (not built) | The key's address is in the playlist, so the problem is the same. |
| Each player's address redirects to a shared one, whose secret changes every 20 s. A cache keeps the redirect for 10 s. | Built, on the branch `hls-redirects`. Behind Varnish, four players played on. **Shaka stopped after about a minute:** it keeps the addresses that it was sent to, and tries those first. |
| **Each has its own address, and all the playlists are the same bytes.** Our nginx asks whether the player may, keeps the answer for 10 s, and serves one shared copy. | Chosen. Any other cache passes each reload on. |

The frontend holds an ordinary lease for each player, so the budget, a network's third, the dashboard and the bill needed no rules of their own. A player cannot keep the proof of a place.
Its address has a tag that shows that it was let in, and a new run takes that for a place.

One run of `hls_players_keep_to_the_budget.py`: 68 players came to a paid match of 0.6 Mbit/s, with a budget of 30 Mbit/s.

22 were let in, 22 were counted, and none was lost at a takeover. They drew 15.1 Mbit/s as a rule, and 20.7 at most. The origin had 2.8 requests a second, of which 1.8 were about players.
The bill had 78% of the bytes. With an allowance for MPEG-TS it had 92% and 93%, in two more runs. It lags by up to half a lease.

So players use about half of the budget that they book. A lease is for the best rendition that a player was offered, since refusing a step up later would end some players.

## Trackers are not asked yet

A separate tracker has the same frontend, so nginx can ask the trackers, by a hash of the player's address. They get one secret from the origin, for the tag, a certificate and nginx's password. It opens no video.
Joining is a redirect to the player's own folder, so a tracker need not know what a master playlist says. `SWARMCAST_HLS_AT_TRACKERS=1`, at the origin, writes nginx's file so.

Our first trial passed falsely: its trackers had not started, and it miscounted what reached the origin. In three true runs, with two trackers of `swarmcast serve`:

- the origin had no questions about those who were playing;
- one tracker, or both, let no newcomer in. We first took it for a spare, but passing players on from spares did not help. It behaved as if it knew of no live video, which we did not trace;
- such a tracker let admitted players go on with no lease, so the bill had 41% and 0% of the bytes, and 6 and 10 players were lost at the takeover.

So it was off, until [1503](1503-control-datagrams-with-no-tag.md) and [1504](1504-hls-players-at-trackers.md).

Beside trackers, the origin's own share of the budget is small until it has refused someone. In one run that turned away the first players, and lost 9 at the takeover.
The gateway now asks again after 0.5 s, and up to four times for one who is playing. In one run of that, nobody was lost.
