"""A hostile edge, strangers who use an honest one, and holders of leases on it."""

import asyncio
import os
import threading
import time
import urllib.request
from pathlib import Path

from . import attack, require, understood
from .gateway import Load, drop_and_count
from .tracker import NO_PATH, REPAIR, Caller, newest_object, object_path

# Room for about thirty viewers, of whom four are there.
BUDGET_KBPS = 100_000


def keyed_requests(target, load):
    """Returns a function that makes a request for a recent object, as the broadcaster's cache would."""
    key, caller, grants = (Path(target.data) / "edge-key").read_text().strip(), Caller(target), []

    def follow():
        grants.extend(filter(None, [caller.lease(1, REPAIR, whole_stream=False)]))

    follow()
    understood(grants, "it got no lease, so it knows no object's name")
    load.at_rate(1, follow)
    path = lambda: object_path(grants[-1], newest_object(grants[-1]) - 1)
    return lambda: f"GET {path()} HTTP/1.1\r\nHost: x\r\nConnection: close\r\nSwarmcast-Edge-Key: {key}\r\n\r\n".encode()


@attack(paid=False, origin_flags=("--edge", "http://198.18.2.2", "--edge-budget", "100Mbit"))
def greedy_edge(target):
    "The edge caches nothing, and fetches forty objects at a time with its key."
    load = Load(target)
    request = keyed_requests(target, load)
    load.over_and_over(40, lambda: load.fetch(request()))
    return load.finish("downloads")


@attack(paid=False, origin_flags=("--edge", "http://198.18.2.2", "--edge-budget", "100Mbit"))
def unacknowledging_edge(target):
    "The edge begins 100 downloads a second with its key, and never acknowledges data."
    load, dropped = Load(target), drop_and_count("meta l4proto tcp meta length > 200")
    request = keyed_requests(target, load)
    load.at_rate(100, lambda: load.start(lambda: load.fetch(request())))
    evidence = load.finish("connections")
    understood(dropped() > 0, "the origin sent no data")
    return f"{evidence}, {dropped()} segments ignored"


def flood_edge(target, requests, sources, clients, forbidden=()):
    """Has so many `clients` at each of the `sources` send each of `requests` over and over. No reply may have a `forbidden` status."""
    load = Load(target)

    async def client(source, request):
        try:
            reader, writer = await asyncio.open_connection(*target.edge, local_addr=(source, 0))
            writer.write(request())
            load.seen[f"replies with status {(await reader.read())[9:12].decode()}"] += 1
            writer.close()
        except OSError:
            pass
        await asyncio.sleep(0.03)

    for source in sources:
        for request in requests:
            load.over_and_over(clients, lambda source=source, request=request: client(source, request))
    evidence = load.finish()
    understood(load.seen.total() > 200, f"nginx answered only {evidence}")
    require(not any(load.seen[f"replies with status {it}"] for it in forbidden), evidence)
    return evidence


def get(path, body=b"", method="GET"):
    return f"{method} {path} HTTP/1.1\r\nHost: x\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body


@attack(edge_kbps=BUDGET_KBPS, prefixes=60)
def guessed_objects(target):
    "Sixty addresses with no ticket ask the edge for objects that they cannot name."
    return flood_edge(target, [lambda: get(f"/edge/1-{0:016x}/0/1-{os.urandom(8).hex()}.bin")], target.addresses, 1)


@attack(edge_kbps=BUDGET_KBPS)
def heavy_requests_by_the_edge(target):
    "One address with no ticket has the edge pass long requests on, so that the origin takes the edge for a flood."
    paths = lambda: f"/hls/{os.urandom(3_000).hex()}", lambda: f"/edge/{os.urandom(8).hex()}"
    return flood_edge(target, [lambda path=path: get(path(), bytes(100_000)) for path in paths], [target.source], 400)


@attack(paid=False, edge_kbps=BUDGET_KBPS, is_refused_by_edge=True)
def odd_requests_by_the_edge(target):
    "An address that is over its share of the edge sends a POST, which must not reach the origin, and bodies that would spoil the next request."
    grant = Caller(target).lease(1, REPAIR, whole_stream=False)
    understood(grant, "it got no lease, so it knows no object's name")
    # The origin says 410 to a GET for this object, and 404 to anything else.
    path = object_path(grant._replace(nonce=0), 0)
    requests = [lambda: get(path, b"x"), lambda: get(f"{path}?{'x' * 7_000}", method="POST")]
    return flood_edge(target, requests, [target.source], 15, forbidden=(404, 500, 502))


@attack(paid=False, edge_kbps=BUDGET_KBPS, origin_flags=("--hls", "--hls-outside-budget"), spares_joins=False)
def uncached_hls(target):
    "One address asks the edge for the latest HLS segment, each time under a new query."
    def latest():
        playlist = urllib.request.urlopen("http://%s:%d/hls/stream.m3u8" % target.origin, timeout=5).read().decode()
        return [line for line in playlist.splitlines() if line.endswith(".ts") and line[0] != "#"][-1]

    def follow():
        while target.time_left():
            time.sleep(2)
            segments.append(latest())

    segments = [latest()]
    threading.Thread(target=follow, daemon=True).start()
    requests = [
        lambda: get(f"/hls/{segments[-1]}?_HLS_part={os.urandom(4).hex()}"),
        lambda: get(f"/hls/stream.m3u8?_HLS_msn=x{os.urandom(4).hex()}"),
    ]
    return flood_edge(target, requests, [target.source], 600)


def while_newcomers_ask(target, deed):
    """Does `deed` over and over. Each second a viewer in another prefix asks for a lease, and must get it."""
    newcomer, granted = Caller(target, target.addresses[0]), []

    def keep_asking():
        while target.time_left() > 2:
            time.sleep(1)
            granted.append(bool(newcomer.lease(len(granted), NO_PATH)))
            newcomer.lease(len(granted) - 1, None)

    asker = threading.Thread(target=keep_asking)
    asker.start()
    grants = 0
    while target.time_left():
        grants += deed()
        time.sleep(0.005)
    asker.join()
    understood(grants > 5, f"it was granted only {grants} leases")
    require(all(granted), f"{sum(granted)} of {len(granted)} newcomers got a lease")
    return f"it was granted {grants} leases, and so was each of {len(granted)} newcomers"


@attack(paid=False, edge_kbps=BUDGET_KBPS, prefixes=1)
def returned_leases(target):
    "One address takes a lease, says that it has drawn all of it, gives it back, and begins again."
    caller = Caller(target)

    def deed():
        grant = caller.lease(1, REPAIR)
        caller.lease(1, None, drawn=1 << 40)
        return bool(grant)

    return while_newcomers_ask(target, deed)


@attack(paid=False, edge_kbps=BUDGET_KBPS, prefixes=1)
def false_shortage(target):
    "One address takes small leases up to its share, and asks for each to be raised as if the stream had outgrown it."
    caller, holders = Caller(target), []

    def deed():
        if grant := caller.lease(len(holders), REPAIR, whole_stream=False):
            holders.append(len(holders))
        elif holders:
            holders.append(holders.pop(0))
            caller.lease(holders[-1], NO_PATH)
        return bool(grant)

    return while_newcomers_ask(target, deed)
