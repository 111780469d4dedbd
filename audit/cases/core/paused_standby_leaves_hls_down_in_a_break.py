"""With trackers and --rewind, the origin's process dies around a break, and later buyers get no HLS (P251, P266).

There is no video from 22 s. "together": the origin is killed at 22.1 s. "paused": it is killed at 32 s, and the
standby is paused from 38 to 55 s. In the control it is killed at 32 s, and nothing else happens.
"""

import subprocess as sp
import sys

from _cluster import seal
from _feeds import FeedCluster
from _record import load

if len(sys.argv) == 2:
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("control", "together", "paused")]
    control, *faults = (it.wait() for it in runs)
    sys.exit(2 if control or set(faults) - {0, 1} else max(faults))


def frames(life):
    return {int(label[6:]) for it in life.requests for label, _ in getattr(it, "pictures", [])}


seal(300)
mode, more = sys.argv[2], ["--rewind", "1h"]
c = FeedCluster(sys.argv[1], 1, (200,), 24000, budget=240000, trackers=2, hls=True, paid=True, loss=0, more=more)
apps, players = c.homes(2, "app", (5000, 5000), "open"), c.homes(3, "tv", (5000, 5000), "open", kind="television")
c.start_servers()
c.join(apps + players[:1], 5, 4), c.join(players[1:], 62, 1)
c.at(22, c.feed_fault, "drop", 100)
c.at(22.1 if mode == "together" else 32, c.fault, c["a"], "kill", 100)
if mode == "paused":
    c.at(38, c.fault, c["b"], "pause", 17)
c.until(90)
late = [it for it in load(c.finish()).lives if it.started > 60]
served, statuses = sum(bool(frames(it)) for it in late), {it.status for life in late for it in life.requests}
print(f"{sys.argv[2]}: {served} of 2 buyers got video; the statuses were {statuses}")
sys.exit(int(served < 2))
