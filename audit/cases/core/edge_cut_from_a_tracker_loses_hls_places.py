"""When the edge cannot reach the open tracker, which the origins still hear, HLS players are told `full` in mid-play
beside a budget with room (P247, P290).

Eight televisions watch 1 Mbit/s, with a standby, two trackers and a budget of 24 Mbit/s. From 25 s, the path between
the edge and that tracker is cut. The control cuts the tracker off from everyone.
"""

import subprocess
import sys

from _cluster import Cluster, seal
from _record import load

if len(sys.argv) == 2:
    runs = [subprocess.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("everyone", "edge")]
    control, trigger = [it.wait() for it in runs]
    sys.exit(2 if control or trigger not in (0, 1) else trigger)
seal(170)
c = Cluster(sys.argv[1], 1, cap=12000, budget=24000, trackers=2, hls=True, paid=True, loss=0)
televisions = c.homes(8, "tv", (5000, 5000), "cone", kind="television")
c.start_servers()
c.join(televisions, 8, 4)
c.at(25, c.fault, c["t0"], "cut", 1000, c.of(sys.argv[2]))
c.until(25)
left = f"after {c.now() - 25:.0f} s" if c.wait_for(lambda: "has left" in c.said(c["a"]), 75) else "never"
c.until(100)
players = [it.requests for it in load(c.finish()).lives if it.node.kind == "television"]
assert all(any(it.kind == "segment" and it.status == 200 and it.got < 25 for it in its) for its in players)
refusals = [[it.got for it in its if it.got > 25 and getattr(it, "text", "").startswith("full")] for its in players]
spans = [f"{it[0]:.0f}-{it[-1]:.0f} s" for it in refusals if it]
print(f"{sys.argv[2]}: the origin dropped the tracker {left}. {len(spans)} of 8 players were told `full`: {spans}")
sys.exit(int(bool(spans)))
