# 1902: A player's address behind a cache

**Found by** the outside check of 0.5.0, access 4 and reports 8.

**How it showed.** One ticket played at 20 of 20 addresses with Varnish inside `--trusted-proxy`, and at 12 of 12 with a CDN in front of nginx, set up by the manual.

**Cause.** The origin took any trusted peer for a proxy *behind* the edge, and passed over the last address, which was the player's. nginx read `X-Real-IP`, and the manual named `X-Forwarded-For`.

**Options.** `a, b` from a trusted peer is either a player and a CDN, or a player's lie and its true address. Passing over only trusted addresses would count all players as their CDN wherever a reverse proxy stands behind one.

**Fix.** Trusted addresses are passed over. A request that names only one other cannot have come by an untrusted edge, so the first such request settles the question. Until then, a player that writes the header itself is believed. nginx's file sets `real_ip_header`.

**Tests.** `a_player_is_known_whether_a_trusted_proxy_is_the_edge_or_behind_it`, `trusted_cache_lifts_a_tickets_five_addresses.py` and `ticket_has_no_limit_behind_a_cdn.py`.
