"""When a tracker is paused for 20 s, the bill is off by more than 3% of the bytes that nginx logs (P192).

Eight apps watch from the edge for 70 s. Their tracker is paused from 40 to 60 s, and they move to the spare.
The control has no pause.
"""

import json
import subprocess as sp
import sys

from _cluster import WORK, seal
from _feeds import FeedCluster

if len(sys.argv) == 2:
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("control", "fault")]
    control, fault = (it.wait() for it in runs)
    sys.exit(2 if control or fault not in (0, 1) else fault)

seal(200)
is_fault = sys.argv[2] == "fault"
c = FeedCluster(sys.argv[1], 1, rates=(400,), budget=100000, trackers=2, standby=False, loss=0)
apps = c.homes(8, "edge", (5000, 5000), "cone", ["--peers", "none"])
c.start_servers()
c.join(apps, 6, 2)
is_fault and c.at(40, c.fault, c["t0"], "pause", 20)
c.until(76)
c.end_input()
assert c.wait_for(lambda: c["a"].life.ended, 50)
billed = json.loads(c.run("report", f"{WORK}/a", "--json"))["edge_bytes"]
true = sum(int(it.split()[2]) for it in open(f"{WORK}/record/edge.log"))
c.finish()
print(f"{sys.argv[2]}: billed {billed / 1e6:.1f} MB, nginx sent {true / 1e6:.1f} MB, {billed / true:.1%}")
sys.exit(int(abs(billed / true - 1) > 0.03))
