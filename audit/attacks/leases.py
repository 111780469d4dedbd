"""Strangers who try to keep others from getting a lease, or from using the one that they have."""

import itertools
import re
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from actors import in_background

from . import attack, require, set_cap, understood
from .browser import PAGE_BYTES
from .edge import BUDGET_KBPS, get
from .gateway import Load
from .tracker import NO_PATH, REPAIR, Caller, WebSocketCaller, newest_object, object_path

# In bytes a second. The tape's best rendition is a little over this.
STREAM_RATE = 1_900_000 // 8
# What has been lent can be taken back only once its lease has run out.
MAX_WAIT_S = 10
HEAD_START_S = 8
OUTAGE_S, MAX_RESUME_S = (8, 18), 5
PROXY_PORT = 8443
# There is no edge, and the cap has room for two viewers with no UDP. Strangers use up all that is left, so joins are slow.
OWN_PORT = {"paid": False, "offices": 2, "viewers": 2, "cap_kbps": 25_000, "spares_joins": False}


@attack(**OWN_PORT, prefixes=125)
def page_loads(target):
    "Ten newcomers a second, from many prefixes, load the page from the port on which others hold leases."
    load, sources = Load(target), itertools.cycle(target.addresses)
    page = b"".join(f"GET /{name} HTTP/1.1\r\nHost: x\r\n\r\n".encode() for name in PAGE_BYTES)
    load.at_rate(10, lambda: load.start(lambda: load.fetch(page, source=next(sources))))
    return load.finish("downloads")


@attack(**OWN_PORT, prefixes=8, neighbour=True)
def page_loads_next_door(target):
    "Forty loops load the page from a lease holder's own prefix, and eight from elsewhere."
    load = Load(target)
    for source in target.addresses + target.addresses[-1:] * 39:
        load.over_and_over(1, lambda source=source: load.fetch(get("/swarmcast.wasm"), source=source))
    return load.finish("downloads")


@attack(**OWN_PORT, prefixes=24)
def shared_object_names(target):
    "One small lease tells the objects' names, and 24 prefixes that hold none fetch them from the origin's port."
    load, caller, grants = Load(target), Caller(target), []

    def follow():
        grants.extend(filter(None, [caller.lease(1, REPAIR, whole_stream=False)]))

    follow()
    understood(grants, "it got no lease, so it knows no object's name")
    load.at_rate(1, follow)
    for source in target.addresses:
        load.over_and_over(2, lambda source=source: load.fetch(get(object_path(grants[-1], newest_object(grants[-1]) - 1)), source=source))
    return load.finish("downloads")


@attack(paid=False, prefixes=12, cap_kbps=25_000, uplinks_kbps=(1_500, 8_000))
def raised_leases(target):
    "Twelve prefixes take small leases on the origin's own port, and then have each raised to the whole stream. They fetch nothing."
    callers, raise_at, most = [Caller(target, it) for it in target.addresses], time.time() + 3, 0
    while target.time_left():
        grants = [caller.lease(1, REPAIR, whole_stream=time.time() > raise_at) for caller in callers if target.time_left()]
        most = max(most, sum(it.rate for it in grants if it))
        time.sleep(min(0.7, target.time_left()))
    understood(most > 2 * STREAM_RATE, "no lease was raised")
    return f"their leases came to {most * 8 // 1000} kbit/s"


@attack(paid=False, prefixes=12, cap_kbps=40_000, uplinks_kbps=(3_000, 10_000), spares_joins=False)
def leases_outlast_the_cap(target):
    "Twelve prefixes take and renew all the leases that the origin's own port can spare. Then its operator lowers the cap below them."
    callers, lower_at, lower_kbps, held_kbps = [Caller(target, it) for it in target.addresses], time.time() + 5, 10_000, 0
    while target.time_left():
        grants = [caller.lease(1, NO_PATH) for caller in callers if target.time_left()]
        if time.time() < lower_at:
            held_kbps = sum(it.rate for it in grants if it) * 8 // 1000
        elif lower_at:
            set_cap(Path(target.data).parent, lower_kbps)
            lower_at = 0
        time.sleep(min(1, target.time_left()))
    understood(held_kbps > lower_kbps, f"their leases came to only {held_kbps} kbit/s")
    understood("The cap is now" in Path(target.data).with_name("said").read_text(), "the cap was not lowered")
    return f"their leases came to {held_kbps} kbit/s, and the cap fell to {lower_kbps}"


class Newcomer:
    """Asks for the whole stream as an honest viewer does: it waits as long as it is told to, and renews in time."""

    def __init__(self, target, connect, delay_s):
        self.asked = self.granted = float("inf")
        self.refusals = self.interruptions = 0
        self.thread = in_background(lambda: self.run(target, connect, delay_s))

    def run(self, target, connect, delay_s):
        time.sleep(delay_s)
        self.asked, caller, lease_ends = time.time(), connect(), float("inf")
        while target.time_left():
            now = time.time()
            grant = caller.lease(1, NO_PATH, drawn=int(max(0, now - self.granted) * STREAM_RATE))
            self.interruptions += now > lease_ends
            if grant and grant.rate >= STREAM_RATE:
                self.granted, lease_ends = min(self.granted, now), now + grant.duration_s
                pause = grant.duration_s - 1.5
            else:
                self.refusals += caller.retry_after_s is not None
                pause = max(1, caller.retry_after_s or 0)
            time.sleep(min(max(pause, 0.1), target.time_left()))


@attack(paid=False, edge_kbps=BUDGET_KBPS, prefixes=4, viewers=8, outage_s=OUTAGE_S)
def lengthened_waits(target):
    "One address has 100 requests for leases refused each second. Meanwhile the encoder is away, and others ask for theirs."
    began, caller, refusals = time.time(), Caller(target), 0
    newcomers = [Newcomer(target, lambda it=it: Caller(target, it), OUTAGE_S[1] - 5) for it in target.addresses]
    for number in range(int(100 * target.time_left())):
        time.sleep(max(0, began + number / 100 - time.time()))
        # No such rendition exists, and during the outage the real one has nothing to give.
        is_away = OUTAGE_S[0] + 3 < number / 100 < OUTAGE_S[1] - 1
        request = caller.lease_request(number, NO_PATH, rendition=0 if is_away and number % 2 else 7)
        caller.udp.send(request)
        if number % 100 == 50:
            probe = Caller(target)
            refusals += not probe.lease(1, NO_PATH, rendition=0 if is_away else 7) and probe.retry_after_s is not None
    understood(refusals > 0, "the origin refused none of the stranger's requests")
    understood(all(it.refusals for it in newcomers), "a newcomer was never told to wait")
    slowest = max(it.granted for it in newcomers) - began - OUTAGE_S[1]
    evidence = f"the last of {len(newcomers)} newcomers had a lease {slowest:.1f} s after the encoder's return"
    require(slowest <= MAX_RESUME_S, evidence)
    return evidence


def hoard_as_newcomers_come(target, hoarders, renditions, connections):
    """Each of `hoarders`, a caller and a holder's number, takes the least lease, raises it in steps, and says that it draws it all.

    Then a newcomer comes by each of `connections`. All must soon have the whole stream, and keep it.
    """
    newcomers = [Newcomer(target, it, HEAD_START_S + 3 * index / len(connections)) for index, it in enumerate(connections)]
    steps = [(whole, rendition) for whole in (False, True) for rendition in reversed(range(renditions))]
    began, rates, drawn, most = time.time(), {}, dict.fromkeys(hoarders, 0), 0
    for turn in itertools.count():
        whole, rendition = steps[min(turn, len(steps) - 1)]
        for hoarder in itertools.takewhile(lambda _: target.time_left(), hoarders):
            caller, holder = hoarder
            drawn[hoarder] += rates.get(hoarder, 0)
            grant = caller.lease(holder, REPAIR, whole, drawn[hoarder], rendition)
            rates[hoarder] = grant.rate if grant else 0
        most = max(most, sum(rates.values()) * 8 / 1000 / BUDGET_KBPS)
        if not target.time_left():
            break
        time.sleep(min(max(0, began + turn + 1 - time.time()), target.time_left()))
    understood(most > 0.05, f"the hoarder held only {most:.0%} of the budget")
    waits = [it.granted - it.asked if it.granted < float("inf") else it.granted for it in newcomers]
    prompt, interrupted = sum(it <= MAX_WAIT_S for it in waits), sum(bool(it.interruptions) for it in newcomers)
    evidence = (f"the hoarder's rates came to {most:.0%} of the budget; {prompt} of {len(waits)} newcomers got the stream, "
                f"the slowest in {max(waits):.1f} s, and {interrupted} lost it again")
    require(prompt == len(waits) and not interrupted, evidence)
    return evidence


@attack(paid=False, edge_kbps=BUDGET_KBPS, prefixes=15, viewers=8, other_kbps=(1_000, 500), cap_kbps=28_000, viewer_flags=("--quality", "best"))
def hoarded_leases(target):
    "One address takes all the leases that it can. Fifteen newcomers follow, who with four others would all fit if it were not there."
    caller = Caller(target)
    connections = [lambda it=it: Caller(target, it) for it in target.addresses]
    return hoard_as_newcomers_come(target, [(caller, holder) for holder in range(60)], 3, connections)


def shipped_proxy():
    """deploy/nginx/proxy.conf, without TLS."""
    config = (Path(__file__).parents[2] / "deploy/nginx/proxy.conf").read_text()
    return re.sub("ssl_certificate.*", "", config).replace("listen 443 ssl", f"listen {PROXY_PORT}")


def silent_proxy():
    """One that does not say who called."""
    return re.sub("proxy_set_header X-Forwarded-For.*", "", shipped_proxy())


def hoard_by_proxy(target, connections):
    """Forty WebSockets from one address, each of which claims to be passed on for another prefix."""
    connect = lambda it: WebSocketCaller((target.origin[0], PROXY_PORT), target.source, f"X-Forwarded-For: 64.0.{it}.1\r\n")
    with ThreadPoolExecutor(4) as pool:
        hoarders = [(caller, 1) for caller in pool.map(connect, range(40))]
    return hoard_as_newcomers_come(target, hoarders, 1, connections)


BY_PROXY = {"paid": False, "edge_kbps": BUDGET_KBPS, "prefixes": 4, "viewers": 8}


@attack(**BY_PROXY, proxy=silent_proxy)
def hoard_by_an_unnamed_proxy(target):
    "One address takes leases through a proxy on the origin's machine, of which the origin knows nothing. Newcomers call directly."
    return hoard_by_proxy(target, [lambda it=it: Caller(target, it) for it in target.addresses])


@attack(**BY_PROXY, proxy=shipped_proxy, origin_flags=("--trusted-proxy", "127.0.0.1"))
def hoard_by_a_named_proxy(target):
    "The same through the shipped proxy, which the operator has named. Newcomers come through it too."
    return hoard_by_proxy(target, [lambda it=it: WebSocketCaller((target.origin[0], PROXY_PORT), it) for it in target.addresses])


def is_bound(address):
    with socket.socket(type=socket.SOCK_DGRAM) as udp:
        udp.connect(address)
        udp.send(b"")
        time.sleep(0.1)
        return udp.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0


@attack(paid=False, viewers=3, cap_kbps=25_000, viewer_flags=("--peers", "none"))
def forged_sign_of_udp(target):
    "Viewers who want no peers live on leases, which they renew by WebSocket. Each is sent a few bytes of UDP in the origin's name."
    is_aimed = all(is_bound((host, port)) and not is_bound((host, port + 1)) for host, port in target.viewers)
    understood(is_aimed, "the viewers have no UDP socket at those ports")
    with socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_RAW) as raw:
        for host, port in target.viewers * 5:
            addresses = socket.inet_aton(target.origin[0]) + socket.inet_aton(host)
            ip_header = struct.pack(">BxH4xBB2x", 0x45, 0, 64, socket.IPPROTO_UDP) + addresses
            raw.sendto(ip_header + struct.pack(">HHHH", target.origin[1], port, 9, 0) + b"\4", (host, 0))
    time.sleep(target.time_left())
    return "five datagrams went to each"
