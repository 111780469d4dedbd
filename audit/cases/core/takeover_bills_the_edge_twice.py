"""With a separate tracker, an origin that takes over bills again all that the other had billed (P192).

The standby and the tracker are started a moment before the origin. Eight apps watch from the edge. After 45 s the
origin is killed, and the standby ends the broadcast. The control is the origin's own bill, just before it is killed.
"""

import json
import sys

from _cluster import WORK, Cluster, seal

seal(200)
c = Cluster(sys.argv[1], 3, rates=(1000,), budget=100000, trackers=1, loss=0)
viewers = c.homes(8, "edge", (3000, 3000), "cone", ["--peers", "none"])
c.start_servers()  # The origin's first start is only to make the key, the link and nginx's file.
c.signal(c["a"].life, 9)
c.wait_for(lambda: False, 4)
c.start(c["a"])
c.wait_for(lambda: False, 1)
c.join(viewers, 7, 2)


def figures(*folders):
    billed = json.loads(c.run("report", *(f"{WORK}/{it}" for it in folders), "--json"))["edge_bytes"]
    return billed, sum(int(it.split()[2]) for it in open(f"{WORK}/record/edge.log"))


c.until(45)
before = figures("a")
c.fault(c["a"], "kill", 1000)
c.until(60)
c.end_input()
c.wait_for(lambda: c["b"].life.ended, 40)
after = figures("a", "b")
c.finish()
for when, (billed, true) in [("Before the takeover", before), ("At the end", after)]:
    print(f"{when}: billed {billed / 1e6:.1f} MB, nginx sent {true / 1e6:.1f} MB, {billed / true:.0%}")
# The bill of a running broadcast is a second or two behind.
sys.exit(2 if not 0.9 <= before[0] / before[1] <= 1.03 else int(abs(after[0] / after[1] - 1) > 0.03))
