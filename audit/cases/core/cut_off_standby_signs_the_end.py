"""A standby that is cut off for 4 s as its own pipe closes ends the match of a healthy origin (P41, P409, P488).

There is no video from 16 to 36 s. The standby loses its link at 20.5 s, and its pipe closes at 24 s. Nothing happens
to the origin. In the control the pipe closes with no cut.
"""

import subprocess as sp
import sys

from _cluster import seal
from _feeds import FeedCluster

if len(sys.argv) == 2:
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("control", "fault")]
    control, fault = (it.wait() for it in runs)
    sys.exit(2 if control or fault not in (0, 1) else fault)

seal(200)
is_fault = sys.argv[2] == "fault"
c = FeedCluster(sys.argv[1], 1, rates=(400,), budget=100000, trackers=1, loss=0)
apps = c.homes(2, "office", (5000, 5000), "office") + c.homes(2, "edge", (5000, 5000), "cone", ["--peers", "none"])
c.start_servers()
c.join(apps, 4, 3)
is_fault and c.at(20.5, c.fault, c["b"], "cut", 4)
c.at(24, c.close_feed, c["b"])
c.at(15.97, c.feed_fault, "drop", 20)
c.until(44)
left = [f"{it.group} at {it.life.ended - c.began:.0f} s" for it in apps if it.life.ended]
c.finish()
print(f"{sys.argv[2]}: left before the end: {left}")
sys.exit(int(bool(left)))
