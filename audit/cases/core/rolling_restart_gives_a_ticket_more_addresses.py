"""A restarted tracker never learns where a ticket's apps are, so the other's loss adds addresses (P67, P174, P493).

Five apps watch on one ticket, and six HLS players at other addresses keep asking with it. One tracker restarts at
22 s, and the other at 85 s. In the control only the second does.
"""

import subprocess as sp
import sys

from _cluster import WORK, Cluster, seal
from _record import load

if len(sys.argv) == 2:
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("control", "fault")]
    control, fault = (it.wait() for it in runs)
    sys.exit(2 if control or fault not in (0, 1) else fault)

seal(300)
c = Cluster(sys.argv[1], 1, rates=(200,), cap=24000, budget=240000, trackers=2, hls=True, paid=True, loss=0)
apps, players = c.homes(5, "app", (5000, 5000), "open"), c.homes(6, "tv", (5000, 5000), "open", kind="television")
c.start_servers()
link = c.run("ticket", "--data", f"{WORK}/first")
c.run = lambda *_: link  # Everybody gets that ticket.
c.join(apps, 5, 2), c.join(players, 14, 2)
sys.argv[2] == "fault" and c.at(22, c.fault, c["t0"], "term", 1)
c.at(85, c.fault, c["t1"], "term", 1)
c.until(140)
r = load(c.finish())


def watching(start, end):
    def times(life):
        fetched = [it.got for it in life.requests if it.kind == "segment" and it.status == 200]
        return [it[0] for it in life.out] + fetched

    return sum(any(start < at < end for at in times(life)) for life in r.lives)


before, soon, after = watching(75, 85), watching(95, 105), watching(130, 140)
print(f"{sys.argv[2]}: addresses served: {before} before the last restart, {soon} after 10 s, {after} after 45 s")
sys.exit(2 if before != 5 else int(max(soon, after) > 5))
