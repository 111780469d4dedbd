#!/usr/bin/env python3
"""A few addresses that know an object's name use up nginx's limits, so that it refuses honest viewers.

Each flooder has a lease, and asks for an object's headers 100 times a second. An honest address has a lease for every two
requests that it makes in a second, which is four by default. The control has one flooder, and the fault four.

    python3 few_addresses_use_up_the_edges_limits.py target/release/swarmcast [HONEST_PER_SECOND [LEASES_OF_A_FLOODER]]      (needs nginx)
"""
import http.client, re, sys, threading, time
from rig import *
from stranger import *

EDGE, HONEST, FLOODERS = "198.18.150.1", "198.18.201.1", [f"198.18.{210 + n}.1" for n in range(4)]


def permits(source, count):
    """Takes so many leases, and gives each back. Returns their `Accept` headers."""
    caller, found = Caller(source), []
    for holder in range(count):
        reply = caller.ask(EDGE_REQUEST, struct.pack(">IB6xBB", holder, 0, 0x20, 0), EDGE_RESPONSE)
        caller.ask(EDGE_REQUEST, struct.pack(">IB6xB", holder, 0, 0), EDGE_RESPONSE)
        found.append("*/*;lease=" + re.search(rb"\x0f\x20([\w-]{32})", reply)[1].decode())
    return found


def ask(source, method, path, per_second, seconds, leases):
    """Returns the statuses."""
    accepts = permits(source, leases)
    edge, statuses, end = http.client.HTTPConnection(EDGE, 8080, 5, (source, 0)), [], time.time() + seconds
    while time.time() < end:
        edge.request(method, path, headers={"Accept": accepts[len(statuses) % leases]})
        reply = edge.getresponse()
        reply.read(), statuses.append(reply.status), time.sleep(1 / per_second)
    return statuses


def flood(sources, path, leases):
    threads = [threading.Thread(target=ask, args=(source, "HEAD", path, 100, 11, leases)) for source in sources]
    [it.start() for it in threads], [it.join() for it in threads]


def honest(path, per_second):
    time.sleep(4)
    statuses = ask(HONEST, "GET", path, per_second, 6, per_second // 2)
    print(statuses.count(200) / len(statuses))


run_job(globals())
with Rig(sys.argv[1]) as rig:
    for name, addresses in ("o", ORIGIN), ("x", " ".join(FLOODERS)), ("c", HONEST), ("n", "198.18.1.1"):
        rig.host(name, addresses, loss=0)
    rig.origin(12_000, "--edge", f"http://{EDGE}:8080", "--edge-budget", "50Mbit")
    rig.nginx(EDGE)
    with open(f"{rig.work}/nginx/conf") as conf:
        log = re.search(r"access_log (/\S+)", conf.read())[1]
    rig.feed(45)
    rig.until(3), rig.watch("n", "--peers", "none"), rig.until(15)
    rig.viewers["n"][1].kill()
    names = re.findall(r" 200 \d+ \S+ (/edge/\S+)", open(log).read())
    if not names:
        print("the viewer fetched nothing from the edge")
        sys.exit(2)
    served = []
    for count in 1, 4:
        flooding = rig.job("x", "flood", FLOODERS[:count], names[-1], int((sys.argv[3:] or [1])[0]))
        served.append(rig.job("c", "honest", names[-1], int((sys.argv[2:] or [4])[0]))())
        flooding()
        print(f"beside {count} flooders, {served[-1]:.0%} of an honest address's requests were served")
sys.exit(2 if served[0] < 0.95 else int(served[1] < 0.95))
