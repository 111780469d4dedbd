"""After a break, the bill lacks the requests that viewers made of the edge while no video came (P192).

Eight apps watch from the edge. The feed is dropped from 30 to 86 s. The control has no break.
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

seal(240)
is_fault = sys.argv[2] == "fault"
c = FeedCluster(sys.argv[1], 1, rates=(400,), budget=100000, standby=False, loss=0)
apps = c.homes(8, "edge", (5000, 5000), "cone", ["--peers", "none"])
c.start_servers()
c.join(apps, 6, 2)
is_fault and c.at(30, c.feed_fault, "drop", 56)
c.until(115)
c.end_input()
assert c.wait_for(lambda: c["a"].life.ended, 50)
billed = json.loads(c.run("report", f"{WORK}/a", "--json"))["edge_requests"]
true = sum(1 for _ in open(f"{WORK}/record/edge.log"))
c.finish()
print(f"{sys.argv[2]}: billed {billed} requests, nginx logged {true}, {billed / true:.1%}")
sys.exit(int(abs(billed / true - 1) > 0.03))
