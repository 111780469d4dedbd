"""With --rewind, an origin whose own pipe has closed tells viewers at half-time that the match is over (P41, P45).

The first origin loses its pipe at 17 s, and leaves the broadcast to the standby. There is no video from 20 to 44 s.
Apps exit and the HLS player gets ENDLIST, so they miss the second half. In the control there is no --rewind.
"""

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
c = FeedCluster(sys.argv[1], 1, rates=(400,), budget=100000, hls=True, loss=0, more=["--rewind", "10m"] * is_fault)
apps = c.homes(2, "swarm", (5000, 5000), "open") + c.homes(1, "edge", (5000, 5000), "cone", ["--peers", "none"])
players = c.homes(1, "tv", (5000, 5000), "cone", kind="television")
c.start_servers()
c.join(apps, 4, 3), c.join(players, 10, 1)
c.at(17, c.close_feed, c["a"])
c.at(19.97, c.feed_fault, "drop", 24)
c.until(52)
left = [f"{it.group} at {it.life.ended - c.began:.0f} s" for it in apps + players if it.life.ended]
has_end = "ENDLIST" in open(f"{WORK}/record/{players[0].life.name}.hls").read()
c.finish()
print(f"{sys.argv[2]}: left before the end: {left}; ENDLIST: {has_end}")
sys.exit(int(bool(left)))
