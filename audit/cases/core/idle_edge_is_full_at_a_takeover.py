"""Around a takeover, HLS buyers are told that the edge is full, though it is nearly idle (P247, P518, P188).

Twelve buyers of a 200 kbit/s stream come one by one to an edge of 240 Mbit/s, as the origins are parted.
In the control they are not parted.
"""

import subprocess as sp
import sys

from _cluster import Cluster, seal
from _record import load

if len(sys.argv) == 2:
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("control", "fault")]
    control, fault = (it.wait() for it in runs)
    sys.exit(2 if control or fault not in (0, 1) else fault)

seal(300)
c = Cluster(sys.argv[1], 1, (200,), 24000, budget=240000, trackers=2, hls=True, paid=True, loss=0)
apps, players = c.homes(2, "app", (5000, 5000), "open"), c.homes(14, "tv", (5000, 5000), "open", kind="television")
c.start_servers()
c.join(apps + players[:2], 4, 4), c.join(players[2:], 20, 6)
sys.argv[2] == "fault" and c.at(20, c.fault, c["a"], "cut", 10, [c["b"]])
c.until(36)
r = load(c.finish())
full = [round(it.got, 1) for life in r.lives for it in life.requests if getattr(it, "text", "").startswith("full")]
print(f"{sys.argv[2]}: {len(full)} requests were told that it is full, at {full}")
sys.exit(int(bool(full)))
