# 3750. A takeover stops a dropped seller's HLS players

**Found by** the ninth outside check. After `ticket-issuer` was changed on air, a takeover or a restart gave those players `403 ticket-invalid` for good.

**The cause.** Only one server's memory says that a player's ticket was accepted. Any other checks it by the present sellers.

**It is open.** These were weighed, and neither was built:

- *Trust the folder's tag.* It covers the session and not the ticket, so any ticket could be put in its place.
- *Make the session a MAC of the ticket and the address.* Trackers have that secret, so a stolen one could vouch for any ticket. Asking also for a former seller's signature would prevent that, but a server that restarts knows no former sellers. It would mend the takeover, and is the one to try next.

**The test** is `hls/dropped_seller_and_a_takeover_stop_hls_players.py`.
