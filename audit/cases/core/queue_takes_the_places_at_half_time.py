"""If a tracker restarts at half-time, the queue takes the places of those who saw the first half (P170, P511, P401).

Three apps watch from a small edge, and thirty more come, most of whom must wait. There is no video from 30 to 90 s, and
the tracker is down from 40 to 45 s. In the control it is left alone.
"""

import subprocess as sp
import sys

from _cluster import seal
from _feeds import FeedCluster
from _record import load

if len(sys.argv) == 2:
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("control", "fault")]
    control, fault = (it.wait() for it in runs)
    sys.exit(2 if control or fault not in (0, 1) else fault)

seal(200)
is_fault = sys.argv[2] == "fault"
c = FeedCluster(sys.argv[1], 1, rates=(1000,), cap=4000, budget=14000, trackers=1, standby=False, loss=0)
early, late = (c.homes(n, name, (5000, 5000), "cone", ["--peers", "none"]) for n, name in [(3, "early"), (30, "late")])
c.start_servers()
c.join(early, 4, 3), c.join(late, 14, 4)
c.at(29.97, c.feed_fault, "drop", 60)
is_fault and c.at(40, c.fault, c["t0"], "kill", 5)
c.until(125)
r = load(c.finish())
before, after = ({it.name for it in r.lives if any(at < row[0] < at + 5 for row in it.out)} for at in (25, 120))
print(f"{sys.argv[2]}: of {len(before)}, {len(before - after)} lost their places; {len(after - before)} came in")
sys.exit(2 if len(before) < 3 else int(bool(before - after)))
