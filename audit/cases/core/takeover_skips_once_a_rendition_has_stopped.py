"""Once one rendition has stopped, a takeover loses video in all the others too (P4500).

Both origins have the same three feeds, with a keyframe every 4 s. The lowest stops at both, and nobody was watching it.
The origin is killed 17 s later. In the control all three go on.
"""

import sys
from _sides import both
from _feeds import FeedCluster
from _record import load, seconds_missed, standstills


def run(has_stopped):
    c = FeedCluster(sys.argv[1], 1, rates=(600, 300, 150), cap=12000, loss=0, gop=100)
    audience = c.homes(4, "swarm", (2000, 8000), "open cone")
    c.start_servers()
    c.join(audience, 3, 3)
    has_stopped and c.at(12, c.feed_fault, "drop", 60, None, [2])
    c.at(29, c.fault, c["a"], "kill", 60)
    c.until(44)
    r = load(c.finish())
    lives = [it for it in r.lives if it.node.kind == "viewer"]
    assert not any(seconds_missed(r, it, 12, 26) for it in lives), "somebody was not watching"
    return max(seconds_missed(r, it, 26, 38) for it in lives), max(max(standstills(it, 28, 40))[0] for it in lives)


control, fault = both(run, 90)
for name, (lost, still) in [("All renditions going", control), ("One stopped", fault)]:
    print(f"{name}: the most that a viewer lost was {lost:.1f} s, and the longest still {still:.1f} s.")
sys.exit(2 if control[0] else int(fault[0] > 0))
