"""`watch --quality lowest` often begins by playing the best rendition, and does so again at each change of network
(P57).

Twelve such apps join one by one. The control is twelve with `--quality max:500kbit`, which means the same rendition.
"""

import sys

from _cluster import Cluster, seal
from _record import load

seal(120)
c = Cluster(sys.argv[1], 8, rates=(1200, 300), cap=12000, budget=200000, standby=False)
groups = [c.homes(12, choice, (1000, 8000), "cone", ["--quality", choice]) for choice in ("max:500kbit", "lowest")]
c.start_servers()
for group in groups:
    c.join(group, 8, 15)
c.until(32)
r, wrong = load(c.finish()), []
for choice in ("max:500kbit", "lowest"):
    seconds = [
        round(sum(row[3] for row in it.out if row[1] == 0) * 188 * 8 / 1.2e6, 1)
        for it in r.lives
        if it.node.group == choice and it.out
    ]
    print(f"--quality {choice}: each viewer played this many seconds at 1.2 Mbit/s: {seconds}")
    wrong.append(any(seconds))
    len(seconds) == 12 or sys.exit(2)
sys.exit(2 if wrong[0] else int(wrong[1]))
