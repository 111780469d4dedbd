"""If the origin dies at half-time, the standby lets five more addresses watch the first half on a ticket (P67, P174).

Five apps watch on one ticket, and six HLS players at other addresses keep asking with it. Both trackers stay healthy.
There is no video from 22 s, and the origin is killed at 32 s. In the control it is left alone.
"""

import subprocess as sp
import sys

from _cluster import WORK, seal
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
apps, players = c.homes(5, "app", (5000, 5000), "open"), c.homes(6, "tv", (5000, 5000), "open", kind="television")
c.start_servers()
link = c.run("ticket", "--data", f"{WORK}/first")
c.run = lambda *_: link  # Everybody gets that ticket.
c.join(apps, 5, 2), c.join(players, 14, 2)
c.at(22, c.feed_fault, "drop", 100)
is_fault and c.at(32, c.fault, c["a"], "kill", 100)
c.until(55)
r = load(c.finish())
first, others = sum(bool(it.out) for it in r.lives), sum(bool(frames(it)) for it in r.lives)
print(f"{sys.argv[2]}: {first} apps and {others} HLS players got video on one ticket")
sys.exit(2 if first != 5 else int(others > 0))
