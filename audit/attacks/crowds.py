"""Hundreds of honest viewers behind one address, which must cost them nothing while nobody else wants what they use."""

import asyncio
import itertools
import socket
import time
from concurrent.futures import ProcessPoolExecutor

from . import attack, require, understood
from .browser import PAGE_BYTES, open_websocket, stun_request
from .edge import get
from .gateway import Load
from .hoarders import CONNECTIONS
from .tracker import REPAIR, Caller, newest_object, object_path

CROWD = 250
# Allows for a busy machine, and for one lost SYN or STUN request.
SLOWER_BY, SLACK_S = 1.1, 1
EDGE_KBPS = 1_000_000
# Each viewer of a 2 Mbit/s stream fetches an object this often.
OBJECT_S = 0.6


async def join(target, source):
    """Loads the page, opens a WebSocket and asks STUN, as a browser does. Returns the WebSocket."""
    loop = asyncio.get_running_loop()
    for name, length in PAGE_BYTES.items():
        reader, writer = await asyncio.open_connection(*target.origin, local_addr=(source, 0))
        writer.write(get(f"/{name}"))
        understood(len(await reader.read()) > length, f"{name} did not come whole")
        writer.close()
    with socket.socket(type=socket.SOCK_DGRAM) as udp:
        udp.bind((source, 0))
        udp.setblocking(False)
        for _ in range(10):
            udp.sendto(stun_request(), target.origin)
            try:
                await asyncio.wait_for(loop.sock_recv(udp, 1500), 0.3)
                break
            except asyncio.TimeoutError:
                pass
    return await signal(target, source)


async def signal(target, source):
    reader, writer = await asyncio.open_connection(*target.origin, local_addr=(source, 0))
    writer.write(open_websocket())
    if not (await reader.readline()).startswith(b"HTTP/1.1 101"):
        raise ConnectionError("the WebSocket was refused")
    return reader, writer


async def arrive(client, target, sources, per_second, patience_s):
    """Runs a `client` from each of the `sources`. Returns the connections of those that got in, and how long all took."""
    began, tasks = time.time(), []
    for number, source in enumerate(sources):
        await asyncio.sleep(began + number / per_second - time.time())
        tasks.append(asyncio.create_task(client(target, source)))
    done, late = await asyncio.wait(tasks, timeout=began + patience_s - time.time())
    for task in late:
        task.cancel()
    return [it.result() for it in done if not isinstance(it.exception(), OSError)], time.time() - began


@attack(paid=False, prefixes=CROWD, viewers=4, cap_kbps=200_000, spares_joins=False)
def crowd_of_browsers(target):
    "250 browsers join within a second from a prefix each, and then 250 from one address."
    apart, apart_s = asyncio.run(arrive(join, target, target.addresses, CROWD, 10))
    # The origin remembers what it has sent in the last few seconds.
    time.sleep(4)
    together, together_s = asyncio.run(arrive(join, target, [target.source] * CROWD, CROWD, 12))
    understood(len(apart) == CROWD, f"only {len(apart)} joined from a prefix each")
    evidence = f"{CROWD} joined in {apart_s:.1f} s from a prefix each, and {len(together)} in {together_s:.1f} s from one address"
    require(len(together) == CROWD and together_s <= apart_s * SLOWER_BY + SLACK_S, evidence)
    return evidence


@attack(paid=False, viewers=4)
def crowd_of_websockets(target):
    "One address holds nine tenths of all the WebSockets that the origin allows."
    wanted = CONNECTIONS * 9 // 10

    async def hold():
        opened, _ = await arrive(signal, target, [target.source] * wanted, 400, 20)
        return len(opened), sum(not writer.is_closing() for _, writer in opened)

    opened, held = asyncio.run(hold())
    understood(opened > CROWD, f"only {opened} WebSockets opened")
    require(held == wanted, f"{held} of {wanted} WebSockets stayed open")
    return f"all {wanted} WebSockets stayed open"


def permits_of(caller, viewers):
    """nginx limits each lease, so each viewer takes one for its permit. Permits outlast leases, so it gives that back."""
    permits = []
    for holder in range(2, 2 + viewers):
        grant = next(filter(None, (caller.lease(holder, REPAIR, whole_stream=False) for _ in range(10))), None)
        understood(grant and grant.permit, f"only {len(permits)} of {viewers} viewers got a permit")
        caller.lease(holder, None)
        permits.append(grant.permit)
    return itertools.cycle(permits)


def fetch_from_the_edge(target, load, source, viewers):
    """So many viewers at `source` ask for each object at the same moment. nginx counts requests, so they take only a part."""
    caller, grants = Caller(target, source), []
    permits = permits_of(caller, viewers)
    follow = lambda: grants.extend(filter(None, [caller.lease(1, REPAIR, whole_stream=False)]))
    follow()
    understood(grants, "it got no lease, so it knows no object's name")
    load.at_rate(1, follow)

    async def fetch():
        headers = b"Accept: */*;lease=%s\r\nRange: bytes=0-999\r\n\r\n" % next(permits)
        reader, writer = await asyncio.open_connection(*target.edge, local_addr=(source, 0))
        writer.write(get(object_path(grants[-1], newest_object(grants[-1]) - 1))[:-2] + headers)
        load.seen[source, int((await reader.read())[9:12])] += 1
        writer.close()

    load.at_rate(1 / OBJECT_S, lambda: load.start(fetch, viewers))


@attack(paid=False, viewers=4, edge_kbps=EDGE_KBPS)
def crowd_at_the_edge(target):
    "250 viewers behind one address fetch from nginx, which is over half of what its budget allows."
    load = Load(target)
    fetch_from_the_edge(target, load, target.source, CROWD)
    load.finish()
    served, refused = load.seen[target.source, 206], load.seen[target.source, 429]
    understood(served > 10 * CROWD, f"nginx served only {served} requests")
    require(not refused, f"nginx served {served} requests and refused {refused}")
    return f"nginx served all {served} requests"


def cheat(target):
    load = Load(target)
    fetch_from_the_edge(target, load, target.source, 900)
    load.finish()
    return load.seen


@attack(paid=False, viewers=4, edge_kbps=EDGE_KBPS, prefixes=2, is_refused_by_edge=True)
def cheat_at_the_edge(target):
    "One address asks nginx for twice the budget, beside two that use a quarter of it each."
    # In one event loop, the cheat's requests would hold up the honest ones, which would then come several rounds at once.
    with ProcessPoolExecutor(1) as pool:
        cheating, load = pool.submit(cheat, target), Load(target)
        for address in target.addresses:
            fetch_from_the_edge(target, load, address, 100)
        load.finish()
    load.seen += cheating.result()
    served, refused = (sum(load.seen[it, status] for it in target.addresses) for status in (206, 429))
    understood(load.seen[target.source, 429] and load.seen[target.source, 206], "nginx did not limit the cheat")
    evidence = f"nginx served {served} honest requests and refused {refused}; the cheat got {load.seen[target.source, 206]}"
    require(served and not refused, evidence)
    return evidence
