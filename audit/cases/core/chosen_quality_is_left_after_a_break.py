"""When video comes again after a break, apps leave the quality that their owners chose (P57, P484).

Eight apps ask for the lower of two renditions, by `lowest` or `max:`. Both inputs stop and start at the same frame,
six times, and no node fails. In the control there are no breaks.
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

seal(200)
is_fault = sys.argv[2] == "fault"
c = FeedCluster(sys.argv[1], 1, rates=(3000, 300), cap=60000, standby=False, loss=0)
apps = [it for wish in ("lowest", "max:500kbit") for it in c.homes(4, wish, (9000, 9000), "open", ["--quality", wish])]
c.start_servers()
c.join(apps, 4, 4)
for n in range(6 * is_fault):
    c.at(13.97 + 14 * n, c.feed_fault, "drop", 8)
c.until(100)
r = load(c.finish())
lives = [it for it in r.lives if it.node.kind == "viewer"]
wrong = {f"{it.name} {it.node.group}": sum(row[3] for row in it.out if row[1] == 0) * 188 * 8 / 3e6 for it in lives}
print(f"{sys.argv[2]}: seconds played at 3 Mbit/s:", {name: round(it, 1) for name, it in wrong.items() if it})
sys.exit(2 if not all(it.out for it in lives) else int(any(wrong.values())))
