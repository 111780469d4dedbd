"""The standby is paused, and the origin dies just before it wakes. HLS players behind nginx were then given a segment
from before the pause once more (P10, P281, P409, P410).

It depends on the phase, so eight lengths of pause are tried. In the control, the standby wakes 3 s before the death.
"""

import subprocess as sp
import sys

from _cluster import Cluster, seal
from _record import load

if len(sys.argv) == 2:
    plans = ["10,3"] + [f"{9 + n * 0.25},-0.3" for n in range(8)]
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in plans]
    control, *faults = (it.wait() for it in runs)
    sys.exit(2 if control or set(faults) - {0, 1} else max(faults))

seal(200)
length, lead = map(float, sys.argv[2].split(","))
c = Cluster(sys.argv[1], 1, (200,), 24000, budget=240000, trackers=2, hls=True, paid=True, loss=0)
apps, players = c.homes(1, "app", (5000, 5000), "open"), c.homes(3, "tv", (5000, 5000), "open", kind="television")
c.start_servers()
c.join(apps + players, 4, 4)
c.at(36 - length, c.fault, c["b"], "pause", length)
c.at(36 + lead, c.fault, c["a"], "kill", 99)
c.until(52)
again, r = [], load(c.finish())
for life in r.lives:
    got = [[int(label[6:]) / 25 for label, _ in it.pictures] for it in life.requests if getattr(it, "pictures", None)]
    again += [f"{b[0]}-{b[-1]} s after {a[-1]} s" for a, b in zip(got, got[1:], strict=False) if b[0] <= a[-1]]
shown = [int(label[6:]) for life in r.lives for it in life.requests for label, _ in getattr(it, "pictures", [])]
print(f"paused {length} s, killed at {lead:+} s: players got {again}; video reached {max(shown) / 25} s")
sys.exit(int(bool(again)))
