"""With separate trackers, when seven HLS players come at one moment on one ticket, fewer than five go on playing (P67).

Each of 25 tickets is tried so, with two trackers and with three. The control has no tracker.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import _kit as kit


def trial(name, count):
    """How many still play on each ticket, once nginx has had to ask again."""
    trackers = [f"11.1.{1 + nth}.1:7350" for nth in range(count)]
    flags = f"--hls --edge http://{kit.EDGE} --edge-budget unlimited --require-tickets"
    kit.origin(name, "red", flags + "".join(f" --tracker {it}" for it in trackers))
    kit.sh(f"{kit.BINARY} tracker-key --data {name} > tracker-key")
    for it in trackers:
        kit.spawn("tracker", [kit.BINARY, "tracker", name + "/link", "--key", "tracker-key", "--listen", it])
    kit.nginx(name + "/edge-nginx.conf")
    buyer, own = kit.Player("11.5.0.1"), kit.origins_ticket(name)
    if not kit.until(lambda: kit.said(name).count("has joined") == count and buyer.sees(ticket=own) == "red", 30):
        kit.failed(f"the buyer was told {buyer.answer}")

    def let_in(nth):
        ticket, together = kit.origins_ticket(name), Barrier(7)
        players = [kit.Player(f"11.{10 + it}.{nth}.1") for it in range(7)]
        with ThreadPoolExecutor(7) as pool:
            joined = pool.map(lambda it: (together.wait(), it.join(ticket=ticket))[1], players)
        return [it for it, has_joined in zip(players, joined, strict=True) if has_joined]

    groups = [let_in(nth) for nth in range(25)]
    time.sleep(11)
    playing = [sum(bool(it.get(it.playlist)) for it in group) for group in groups]
    kit.stop(*kit.PROCESSES)
    print(f"{name}: {playing}")
    return set(playing)


if trial("none", 0) != {5}:
    kit.failed("the control did not keep five on each")
kit.verdict(trial("two", 2) | trial("three", 3) != {5}, "whether each ticket kept just five")
