"""Behind a CDN, a paid segment redirects to an address that is the same for all, and works with no ticket (P246).

This script is the CDN. The control is that the player's own address does not work without its ticket.
"""

from _kit import BOX, ORIGIN, WITH_EDGE, Player, failed, origin, origins_ticket, until, verdict

origin("match", "red", f"{WITH_EDGE} --require-tickets", 60)
ticket, key = origins_ticket("match"), BOX.read("match/edge-key").strip()
buyer, stranger = (
    Player("11.2.0.1", ORIGIN, {"Swarmcast-Edge-Key": key, "X-Forwarded-For": it}) for it in ("11.5.0.1", "11.6.0.1")
)
if not until(lambda: buyer.sees(ticket=ticket) == "red", 30):
    failed(f"a buyer was told {buyer.answer}")
(own,) = buyer.segments
if stranger.get(own.replace("." + ticket, "")):
    failed("the player's own address needs no ticket")
verdict(stranger.get(buyer.get(own)[0]), f"a stranger with the shared address was answered {stranger.answer}")
