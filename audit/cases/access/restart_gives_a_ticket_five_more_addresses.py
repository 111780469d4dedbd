"""An origin with no trackers forgets where a ticket is used when it restarts, and lets five others in (P67).

The control brings those five before the restart.
"""

from _kit import ORIGIN, Player, failed, origin, origins_ticket, stop, until, verdict


def start():
    programs, own = origin("match", "red", "--hls --require-tickets", 60), origins_ticket("match")
    if not until(lambda: Player("11.4.0.1", ORIGIN).sees(ticket=own) == "red", 30):
        failed("a buyer cannot watch")
    return programs


def let_in(network):
    return sum(Player(f"11.{network}.{nth}.1", ORIGIN).join(ticket=ticket) for nth in range(5))


programs = start()
ticket = origins_ticket("match")
if (control := [let_in(5), let_in(6)]) != [5, 0]:
    failed(f"the control let in {control}")
stop(*programs)
start()
more = let_in(6)
verdict(more, f"{more} more addresses were let in after the restart")
