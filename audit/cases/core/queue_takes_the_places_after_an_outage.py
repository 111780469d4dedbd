"""After a lone origin's outage, those who were queued get the places of those who were watching (P37, P4, P401).

The swarm is full, and has separate trackers. The origin is away for 70 s. The control is the time before that.
"""
import sys
from _cluster import Cluster, seal
from _record import load

seal(200)
c = Cluster(sys.argv[1], 23, rates=(300,), cap=3000, trackers=2, standby=False, paid=True, loss=0)
early, late = [c.homes(count, "swarm", (3000, 3000), "cone", ["--no-upload"]) for count in (4, 10)]
c.start_servers()
c.join(early, 8, 4), c.join(late, 18, 3)
c.at(32, c.fault, c["a"], "kill", 70)
c.until(130)
lives = load(c.finish()).lives
first, before, after = [{life.name for life in lives if any(t < it[0] < t + 4 for it in life.out)}
                        for t in (14, 28, 126)]
print(f"Of {len(before)} watching, {len(before - after)} lost their places. {len(after - before)} left the queue.")
sys.exit(2 if not first or first - before or len(before) == 14 else int(bool(before - after)))
