"""If the origin dies just before the pipes close, and the audience is on the edge, nobody signs the end (P13, P35).

The standby exits with 0 after 30 s, and apps and the HLS player wait for ever. If one app is in the swarm, the end is
signed, but the HLS player is still never told. In the control the origin dies 10 s sooner.
"""

import subprocess as sp
import sys

from _cluster import seal
from _feeds import FeedCluster

if len(sys.argv) == 2:
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("control", "edge", "mixed")]
    control, *faults = (it.wait() for it in runs)
    sys.exit(2 if control or set(faults) - {0, 1} else max(faults))

seal(200)
c = FeedCluster(sys.argv[1], 1, rates=(400,), budget=100000, hls=True, loss=0)
apps = c.homes(2, "edge", (5000, 5000), "cone", ["--peers", "none"])
apps += c.homes(int(sys.argv[2] == "mixed"), "swarm", (5000, 5000), "open")
players = c.homes(1, "tv", (5000, 5000), "cone", kind="television")
c.start_servers()
c.join(apps, 3, 2), c.join(players, 9, 1)
c.at(14.7 if sys.argv[2] == "control" else 24.7, c.fault, c["a"], "kill", 1000)
c.until(25)
c.end_input()
c.wait_for(lambda: all(it.life.ended for it in [*apps, *players, c["b"]]), 75)
waiting = [it.group for it in apps + players if not it.life.ended]
print(f"{sys.argv[2]}: still waiting: {waiting}; the standby exited with", c["b"].life.code)
c.finish()
sys.exit(int(bool(waiting)))
