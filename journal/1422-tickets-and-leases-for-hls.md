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

A separate tracker has the same frontend, so nginx asks the trackers, by a hash of the player's address. They get one secret from the origin, for that tag, a certificate and nginx's password. It opens no video.
Joining is a redirect to the player's own folder, so a tracker need not know what a master playlist says.

One run of `hls_players_keep_to_the_budget.py`: 68 players came to a paid match of 0.6 Mbit/s, with a budget of 30 Mbit/s.

| | The origins alone | Two trackers |
|---|---|---|
| Let in; counted; lost at a takeover | 22; 22; 0 | 22; 22; 0 |
| Drawn as a rule, and at most in ten seconds | 15.1 and 20.7 Mbit/s | 15.4 and 20.6 |
| Requests at the origin each second; those about players | 2.8; 1.8 | 0.9; 0 |

So players use about half of the budget that they book. A lease is for the best rendition that a player was offered, since refusing a step up later would end some players.
