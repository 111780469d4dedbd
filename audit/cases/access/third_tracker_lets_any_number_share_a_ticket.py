"""D6. A tracker that is not one of a ticket's two keepers gives an HLS player its playlist before they have answered,
and then forgets that address. So with three trackers, any number of addresses get video on one ticket, and with
--rewind each gets the whole window. They share the address of one media playlist.

The control has two trackers, which are both keepers. It breaks P174 and P282.
"""

import time

from _kit import (
    BINARY,
    PROCESSES,
    WITH_EDGE,
    Player,
    failed,
    nginx,
    origin,
    origins_ticket,
    said,
    sh,
    spawn,
    stop,
    until,
    verdict,
)


def trial(name, count):
    trackers = [f"11.1.{1 + nth}.1:7350" for nth in range(count)]
    origin(name, "red", f"{WITH_EDGE} --require-tickets --rewind 1h" + "".join(f" --tracker {it}" for it in trackers))
    sh(f"{BINARY} tracker-key --data {name} > tracker-key")
    for it in trackers:
        spawn("tracker", [BINARY, "tracker", name + "/link", "--key", "tracker-key", "--listen", it])
    nginx(name + "/edge-nginx.conf")
    buyer, ticket, seen = Player("11.5.0.1"), origins_ticket(name), 1
    if not until(lambda: said(name).count("has joined") == count and buyer.sees(ticket=ticket) == "red", 30):
        failed(f"the buyer was told {buyer.answer}")
    for nth in range(99):
        friend = Player(f"11.6.{nth}.1")
        friend.playlist = buyer.playlist
        seen += bool(friend.step(1))
        time.sleep(0.15)
    stop(*PROCESSES)
    return seen


control, three = trial("two", 2), trial("three", 3)
if control != 5:
    failed(f"the control let in {control}")
print("control: with two trackers, 5 of 100 addresses got video on one ticket")
verdict(three > 5, f"with three, {three} did")
