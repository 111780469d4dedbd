"""A viewer that changes network plays pictures again in another rendition (P10, P418). No server fails.

A lone origin has two renditions, and the encoder of the better one delivers a picture later, which docs/spec/roles.md
allows. Twenty apps watch the lower. From 25 s on, each gets a new address every 6 to 9 s. Until then is the control.
"""

import sys

from _cluster import Cluster, seal
from _record import load, repeats

seal(200)
c = Cluster(sys.argv[1], 2, rates=(600, 300), cap=12000, budget=300000, standby=False)
c.late_frames = [1, 0]
viewers = c.homes(20, "swarm", (1000, 8000), "cone", ["--quality", "lowest"])
c.start_servers()
c.join(viewers, 6, 2)
for node in viewers:
    at = 25 + c.random.uniform(0, 6)
    while at < 75:
        c.at(at, c.fault, node, "move", 0)
        at += c.random.uniform(6, 9)
c.until(80)
r = load(c.finish())
found = repeats(r)
for at, name, frame, before in found:
    print(f"{name} at {at:.1f} s: picture {frame} came out after picture {before}")
control = [it for it in found if it[0] < 25]
watching = sum(bool(it.out) and it.out[-1][0] > 75 for it in r.lives)
print(
    f"{watching} of 20 played to the end. Repeats before any change of network: {len(control)}. In {len(r.faults)}"
    f" changes: {len(found) - len(control)}."
)
sys.exit(2 if control or watching < 18 else int(bool(found)))
