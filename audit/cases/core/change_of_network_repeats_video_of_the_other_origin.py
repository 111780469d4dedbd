"""A viewer that changes network around a takeover plays the same pictures twice (P10, P418, P489).

Forty apps watch. The standby's feed is 1.2 s behind the origin's, and keyframes are 4 s apart. The trigger cuts the
origins off from each other for 3 s, so that they change places, and gives each app a new address in those seconds. The
controls are the cuts alone, and then the changes of address alone.
"""

import sys

from _cluster import Cluster, seal
from _record import load, repeats

seal(200)
c = Cluster(sys.argv[1], 1, rates=(400,), cap=12000, budget=400000, gop=100)
c["b"].behind = 30
viewers = c.homes(40, "swarm", (1000, 8000), "cone")
c.start_servers()
c.join(viewers, 6, 2)
for keyframe in (16, 24, 56, 64, 76, 84, 96):
    c.at(keyframe - 0.5, c.fault, c["a"], "cut", 3, [c["b"]])
for keyframe in (32, 44, 56, 76, 96):
    for node in viewers:
        c.at(keyframe + 2, c.fault, node, "move", 0)
c.until(108)
r = load(c.finish())
found = repeats(r)
for at, name, frame, before in found:
    print(f"{name} at {at:.1f} s: picture {frame} came out after picture {before}")
control = [it for it in found if it[0] < 55]
watching = sum(bool(it.out) and it.out[-1][0] > 104 for it in r.lives)
print(
    f"{watching} of 40 played to the end. Repeats with either fault alone: {len(control)}. With both:"
    f" {len(found) - len(control)}, in 120 changes of network."
)
sys.exit(2 if control or watching < 36 else int(bool(found)))
