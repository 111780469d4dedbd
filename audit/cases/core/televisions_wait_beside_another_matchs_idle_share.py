"""Under `serve`, televisions are told `full` for good while most of the edge's budget is idle, because other matches,
which hardly use the edge, keep it (P188, P23, P283).

The budget is 12 Mbit/s. Three televisions come to a match of 1 Mbit/s, and ask every 2 s. Six apps watch another match
in its swarm. In the control those apps watch the televisions' match.
"""

import os
import subprocess
import sys

from _cluster import seal
from _matches import Matches

if len(sys.argv) == 2:
    runs = [subprocess.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("same", "other")]
    control, trigger = [it.wait() for it in runs]
    sys.exit(2 if control or trigger not in (0, 1) else trigger)
seal(150)
c = Matches(sys.argv[1], 1, cap=50000, budget=12000, standby=False, loss=0, gop=25, hls=True)
c.start_servers()
match = c.match("derby", 1000)
apps = c.audience(match if sys.argv[2] == "same" else c.match("cup", 1000), 6, "app")
televisions, zero = c.audience(match, 3, "tv"), c.now()
c.join(c.of("encoder"), zero, 0), c.join(apps, zero + 4, 4), c.join(televisions, zero + 15, 4)
c.until(zero + 70)
playing = sum(any(at > zero + 60 for at in c.plays(it)) for it in televisions)
figures = c.metrics(c["a"])
granted, queued = ([v for k, v in figures.items() if k.startswith(it)] for it in ("edge_granted", "queued_viewers"))
print(
    f"{sys.argv[2]} match: {playing} of 3 televisions play after 50 s. {sum(granted) / 125e3:.1f} of 12 Mbit/s are"
    f" granted, and {sum(queued):.0f} are counted as queued. {c.rows(televisions[-1], 'hls')[-1].get('text', '')[:4]}",
    flush=True,
)
os._exit(int(playing < 3))
