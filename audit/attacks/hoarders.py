"""A few prefixes fill the origin's TCP port in turn, each with half of what the last has left."""

import asyncio

from . import attack, understood
from .browser import open_websocket
from .edge import BUDGET_KBPS
from .gateway import DOWNLOAD, Load, drop_and_count

# What the origin allows at the trial's cap.
CONNECTIONS = 5_000


@attack(prefixes=24, edge_kbps=BUDGET_KBPS)
def hoarded_websockets(target):
    "Twenty-four prefixes with no ticket open all the WebSockets that they may, and leave them idle."
    load = Load(target)

    async def hoard():
        for number, address in enumerate(target.addresses):
            for _ in range(max(4, CONNECTIONS >> (number + 1))):
                load.start(lambda address=address: load.fetch(open_websocket(), source=address))
                await asyncio.sleep(0.001)

    load.start(hoard)
    evidence = load.finish("connections")
    understood(load.seen["connections"] > CONNECTIONS // 2, f"it made only {evidence}")
    return evidence


@attack(prefixes=24, edge_kbps=BUDGET_KBPS)
def hoarded_window(target):
    "Twenty-four prefixes with no ticket each begin ten downloads a second, and never acknowledge data."
    load, dropped = Load(target), drop_and_count("meta l4proto tcp meta length > 200")

    async def hoard():
        for address in target.addresses:
            load.at_rate(10, lambda address=address: load.start(lambda: load.fetch(DOWNLOAD, source=address)))
            await asyncio.sleep(0.2)

    load.start(hoard)
    evidence = load.finish("connections")
    understood(dropped() > 0, "the origin sent no data")
    return f"{evidence}, {dropped()} segments ignored"
