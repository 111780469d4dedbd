"""A standby whose feeds are later, and that starts as the origin dies, repeats video in every rendition but the first
(P10, P409, P5973).

Its first keyframe there has no name, and no word that the lag is unknown, so apps take it for new video.
One encoder feeds both, and reaches the standby 4 s later.
The apps have chosen the lowest rendition, or in the control the best.
"""

import sys
from _sides import both
from _cluster import Cluster
from _record import load, repeats
from _video import FPS


def run(is_lowest):
    c = Cluster(sys.argv[1], 1, rates=(600, 300, 150), cap=12000, loss=0)
    audience = c.homes(4, "swarm", (2000, 8000), "open cone", ["--quality", "lowest" if is_lowest else "best"])
    c.start_servers()
    c["b"].behind = 4 * FPS
    c.join(audience, 3, 3)
    c.at(18, c.fault, c["b"], "kill", 3.2)
    c.at(21, c.fault, c["a"], "kill", 60)
    c.until(34)
    r = load(c.finish())
    lives = [it for it in r.lives if it.node.kind == "viewer"]
    assert all(any(18 < it[0] < 21 for it in life.out) for life in lives), "somebody was not watching"
    return [last - this + 1 for _, _, this, last in repeats(r)]


control, *faults = both(run, 80, tries=4)
print(f"Apps went back by {control} pictures on the best rendition, and by {faults} in four tries on the lowest.")
print(f"The furthest was {max([0, *(it for each in faults for it in each)])} pictures.")
sys.exit(2 if control else int(any(faults)))
