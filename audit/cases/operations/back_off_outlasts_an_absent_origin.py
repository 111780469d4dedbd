"""Apps with no UDP call an origin that is not running, and so have never got in to it. Then it starts.

If they take it for a busy one, they call only every 16 s or so. That delays their start, or a takeover by that origin.
"""

import time

from cdn import HOST, PORTS, BehindCache, Rules, StandIn, audience, side_by_side
from rig import Viewer, sh, stop, verdict

ABSENT_S = 20


def takeover(name, cache):
    ports = [next(PORTS), next(PORTS)]
    first = BehindCache(name, cache, ports[0], "--standby", f"{HOST}:{ports[1]}")
    cache.start(first, ports)
    viewers = audience(first, 8)
    time.sleep(ABSENT_S)
    sh(f"mkdir -m 700 {name}-standby && cp {name}/key {name}-standby/")
    BehindCache(f"{name}-standby", cache, ports[1], "--standby-for", f"{HOST}:{ports[0]}")
    time.sleep(3)
    stop(first.process)
    return viewers


def start(name, cache):
    port = next(PORTS)
    origin = BehindCache(name, cache, port)
    cache.start(origin, [port])
    stop(origin.process)
    viewers = [Viewer(f"{name}-{nth}", origin.link, "--peers", "none") for nth in range(8)]
    time.sleep(ABSENT_S)
    BehindCache(name, cache, port)
    return viewers


def trial(name, stage):
    viewers, began = stage(name, StandIn(Rules())), time.time()
    time.sleep(20)
    waits = sorted(viewer.longest_wait(began) for viewer in viewers)
    print(f"{name}: viewers got nothing for {waits} s")
    return waits[-1]


waits = side_by_side(trial, {"takeover": takeover, "start": start})
# Release 0.4.0 took 6.6 s to start.
verdict(waits["takeover"] > 5 or waits["start"] > 8, f"the longest wait for video, of 20 s: {waits}")
