"""If the origin dies just before the pipes close, and all who watch are HLS players, they never end (P13, P35).

With --rewind there is no replay either. In the control the origin dies 10 s sooner.
"""

import subprocess as sp
import sys

from _cluster import seal
from _feeds import FeedCluster

if len(sys.argv) == 2:
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("control", "power", "rewind")]
    control, *faults = (it.wait() for it in runs)
    sys.exit(2 if control or set(faults) - {0, 1} else max(faults))

seal(200)
run = sys.argv[2]
more = ["--rewind", "10m"] * (run == "rewind")
c = FeedCluster(sys.argv[1], 1, rates=(400,), budget=100000, hls=True, loss=0, more=more)
players = c.homes(2, "tv", (5000, 5000), "cone", kind="television")
c.start_servers()
c.join(players, 9, 1)
c.at(14.7 if run == "control" else 24.7, c.fault, c["a"], "power" if run == "power" else "kill", 1000)
c.until(25)
c.end_input()
c.wait_for(lambda: all(it.life.ended for it in players), 60)
waiting = sum(not it.life.ended for it in players)
is_over = bool(c.wait_for(lambda: "plays the replay" in c.said(c["b"]) if more else c["b"].life.ended, 15))
print(f"{run}: {waiting} players still waiting; the standby has ended the broadcast: {is_over}")
c.finish()
sys.exit(int(bool(waiting) or not is_over))
