# 3743. An HLS player whose address changes loses its place

**Undone, and still open.** This fix was part of 61aa7748. The ninth outside check found that with that commit an origin that had been paused shut out nearly all players at its next takeover, and a player that came back to its first address lost its place. The whole commit was taken out, with its unit tests.

**Found by** the ninth outside check. On a full edge, a player that went on from another address was told `full`, and a newcomer got its place.

**The cause.** A player is known by its address and its session, so it needed a second place.

**The fix.** If there is no room, the lease follows the session, provided that the ticket allows the new address. It does so once a minute at most, or several addresses could take turns on one lease. **The cost** is that whoever is given a player's own folder can take its place, and the two may draw together for 10 s.

**Not fixed** with separate trackers. nginx chooses a tracker by address, and the servers' messages name a player by it, so that needs a change of protocol. A replay's places are unchanged too, and were not tested.

**The tests** are `hls/new_address_loses_a_players_place.py` and the two named `a_lease_follows_its_session_to_a_new_address_...`.
