"""A relay that still reaches the servers but no viewer stays in the supply, so nobody is queued and even the first
viewers skip for good (P25, P34).

Twenty apps with uplinks of 0.5 to 1.5 Mbit/s watch 1 Mbit/s, and need the relay. At 30 s it is cut off from them. The
control kills it instead. The first eight to come are judged, from 30 s after that. The limit is 90%, since known issue
54 can cost them some in the control too.
"""

import subprocess
import sys

from _cluster import Cluster, seal
from _record import load, seconds_missed

if len(sys.argv) == 2:
    runs = [subprocess.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("kill", "cut")]
    control, trigger = [it.wait() for it in runs]
    sys.exit(2 if control or trigger not in (0, 1) else trigger)
seal(175)
c = Cluster(sys.argv[1], 9, rates=(1000,), cap=6000, trackers=1, relays=1, relay_cap=20000)
swarm = c.homes(20, "swarm", (500, 1500), "open cone cone")
c.start_servers()
c.join(swarm, 5, 10)
c.at(30, c.fault, c["r0"], sys.argv[2], 1000, swarm if sys.argv[2] == "cut" else [])
c.until(118)
figures = c.metrics(c.active())
r = load(c.finish())
shares = [1 - seconds_missed(r, it, 60, 110) / 50 for it in r.lives if it.node.kind == "viewer"]
first = sum(shares[:8]) / 8
print(
    f"{sys.argv[2]}: the first eight played {first:.1%}. Each, in the order of coming:"
    f" {' '.join(f'{it:.0%}' for it in shares)}. "
    f"The origin counts {figures['relays']:.0f} relays, {figures['viewers']:.0f} watching and"
    f" {figures['queued_viewers']:.0f} queued."
)
sys.exit(int(first < 0.9))
