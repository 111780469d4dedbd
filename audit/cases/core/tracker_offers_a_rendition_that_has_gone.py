"""After a lone origin restarts without its lowest rendition, a separate tracker sends nearly everyone there,
for good (P37, P60, P415).

Three encoders feed three renditions. The last one stops, and the origin is killed and started again.
The other two go on. The control has the same faults, and no separate tracker.
"""

import sys
from _sides import both
from _feeds import FeedCluster
from _record import load, seconds_missed


def run(has_tracker):
    c = FeedCluster(sys.argv[1], 1, rates=(600, 300, 150), cap=12000, loss=0, standby=False, trackers=int(has_tracker))
    audience = c.homes(4, "swarm", (2000, 8000), "open cone")
    audience += c.homes(1, "lowest", (4000, 4000), "cone", ["--quality", "lowest"])
    c.start_servers()
    c.join(audience, 3, 3)
    c.join(c.homes(1, "newcomer", (4000, 4000), "cone"), 28, 1)
    c.at(16, c.feed_fault, "drop", 60, None, [2])
    c.at(16, c.fault, c["a"], "kill", 1)
    c.until(55)
    r = load(c.finish())
    lives = [it for it in r.lives if it.node.kind == "viewer"]
    assert all(any(13 < it[0] < 16 for it in life.out) for life in lives[:-1]), "somebody was not watching"
    return [round(seconds_missed(r, it, 32, 50)) for it in lives]


control, fault = both(run, 100)
for name, lost in [("With no tracker", control), ("With a tracker", fault)]:
    print(f"{name}: of 18 s, from 15 s after the restart, the viewers lost {lost}.")
sys.exit(2 if max(control) > 1 else int(max(fault) > 1))
