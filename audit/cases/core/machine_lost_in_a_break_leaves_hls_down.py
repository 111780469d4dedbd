"""If the origin's machine fails at half-time, nobody can open the HLS window, though the standby has it (P251, P266).

There is no video from 22 s, and the origin loses power at 32 s. Two buyers come at 52 s, and ask for half a minute.
In the control only its process is killed.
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


def frames(life):
    return {int(label[6:]) for it in life.requests for label, _ in getattr(it, "pictures", [])}


seal(300)
is_fault, more = sys.argv[2] == "fault", ["--rewind", "1h"]
c = FeedCluster(sys.argv[1], 1, (200,), 24000, budget=240000, trackers=2, hls=True, paid=True, loss=0, more=more)
apps, players = c.homes(2, "app", (5000, 5000), "open"), c.homes(3, "tv", (5000, 5000), "open", kind="television")
c.start_servers()
c.join(apps + players[:1], 5, 4), c.join(players[1:], 52, 1)
c.at(22, c.feed_fault, "drop", 100)
c.at(32, c.fault, c["a"], "power" if is_fault else "kill", 100)
c.until(85)
late = [it for it in load(c.finish()).lives if it.started > 50]
served, statuses = sum(bool(frames(it)) for it in late), {it.status for life in late for it in life.requests}
print(f"{sys.argv[2]}: {served} of 2 buyers got video; the statuses were {statuses}")
sys.exit(int(served < 2))
