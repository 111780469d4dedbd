"""The origins are parted, and the edge reaches only one. If that one restarts during the cut, HLS players have nothing
for as long as the cut lasts (P46, P400, P409).

It is healthy and has the feed, but stays passive, since apps tell it that the other goes on. It is the standby in
one try, and the origin in the other. The control is the same cut with no restart. In release 0.7.0 they play again
within 11 s.
"""

import sys
from _sides import TRY, both
from _cluster import Cluster
from _record import load

START, END = 18, 58


def run(is_fault):
    c = Cluster(sys.argv[1], 1, rates=(400,), cap=8000, budget=60000, hls=True, loss=0)
    swarm = c.homes(4, "swarm", (2000, 8000), "open cone")
    tv = c.homes(1, "tv", (3000, 3000), "cone", kind="television")
    c.start_servers()
    c.join(swarm + tv, 3, 3)
    far, near = (c["b"], c["a"]) if TRY else (c["a"], c["b"])
    c.at(START, c.fault, far, "cut", 1000, [near, c["edge"]])
    if is_fault:
        c.at(START + 6, c.fault, near, "kill", 1)
    c.until(END)
    player = next(it for it in load(c.finish()).lives if it.node.group == "tv")
    segments = [it.got for it in player.requests if it.kind == "segment" and it.status == 200 and it.pictures]
    assert any(it < START for it in segments), "nobody was watching"
    times = [START, *(it for it in segments if START < it < END), END]
    return max(b - a for a, b in zip(times, times[1:], strict=False))


control, *faults = both(run, 120, tries=2)
names = ["The cut alone", "The standby restarts", "The origin restarts"]
for name, dark in zip(names, [control, *faults], strict=True):
    print(f"{name}: in {END - START} s, an HLS player had nothing for {dark:.1f} s.")
sys.exit(2 if control > 15 else int(max(faults) > 15))
