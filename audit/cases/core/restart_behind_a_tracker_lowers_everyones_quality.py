"""When a lone origin restarts behind a separate tracker, viewers leave the best rendition (P57, P415).

Even those who chose it do. Three renditions come from one encoder, every line has room for the best,
and the origin is killed and started again. The control has the same restart, and no separate tracker.
"""

import sys
from _sides import both
from _cluster import Cluster
from _record import load


def run(has_tracker):
    c = Cluster(sys.argv[1], 1, rates=(600, 300, 150), cap=12000, loss=0, standby=False, trackers=int(has_tracker))
    audience = c.homes(4, "swarm", (2000, 8000), "open cone")
    audience += c.homes(1, "best", (4000, 4000), "cone", ["--quality", "best"])
    c.start_servers()
    c.join(audience, 3, 3)
    c.at(16, c.fault, c["a"], "kill", 1)
    c.until(45)
    r = load(c.finish())
    lives = [it for it in r.lives if it.node.kind == "viewer"]
    assert all({it[1] for it in life.out if 10 < it[0] < 16} == {0} for life in lives), "somebody lacked the best"
    lower = [[it[0] for it in life.out if it[0] > 16 and it[1]] or [0] for life in lives]
    return [round(it[-1] - it[0], 1) for it in lower]


control, *faults = both(run, 90, tries=2)
print(f"Seconds on a lower rendition, the last viewer having chosen the best. With no tracker: {control}.")
print(f"With a tracker: {faults}.")
sys.exit(2 if any(control) else int(any(map(any, faults))))
