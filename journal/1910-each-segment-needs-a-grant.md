# 1910: Each paid or replayed segment needs a grant

**Found by** the outside checks of 0.5.0.

**How it showed.** Players of a replay fetched on after their ticket had expired, and five more addresses joined them every 90 s. A paid segment's address worked for anyone. Each was billed for the whole replay, up to 15 minutes, and all at one address as one.

**Cause.** Only playlists were checked, and a replay's is fetched once.

**Fix.** Those playlists list segments inside the player's own folder, and are still the same for all. nginx asks about each, and serves one copy. A live answer holds for 10 s, and is shared with the playlist's.
A replay's answer is not kept: it renews that player's place for 30 s, and bills that segment. A network may hold about half of the room. Free live playlists are as they were.

**Options.** An address for each player would leave a CDN nothing to share, and take a stream from the origin for each. So a player behind any cache but our nginx is checked, and then redirected to the shared address.

**Tests.** `replay_and_rewind_count_a_ticket_apart.py`, `replay_players_at_one_address_count_as_one.py`, `paid_segment_plays_for_anyone.py`, and the test in `rewind/holds.rs`.

**Cost.** The origin answers one small request for each segment of a replay, and behind another cache for each paid segment too. A replay's cached segments are not served while no origin answers. A player that pauses can lose its place.

**Left.** Behind a CDN or Varnish, the shared address works for whoever is given it.
