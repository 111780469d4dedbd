"""If the first rendition has no video, a takeover by a standby whose feeds are later repeats video (P10, P409, P5973).

The origins measure their lag by that rendition alone. Both have the same feeds, which reach the standby 4 s later.
One of three renditions never gets any: the first, or in the control the last. The origin is killed.
"""

import sys
from _sides import both
from _feeds import FeedCluster
from _record import load, repeats
from _video import FPS


def run(is_first):
    c = FeedCluster(sys.argv[1], 1, rates=(600, 300, 150), cap=12000, loss=0, budget=60000, hls=True)
    audience = c.homes(4, "swarm", (2000, 8000), "open cone")
    players = c.homes(1, "tv", (3000, 3000), "cone", kind="television")
    c.start_servers()
    c["b"].behind = 4 * FPS
    c.feed_fault("drop", 100, None, [0 if is_first else 2])
    c.join(audience, 3, 3)
    c.join(players, 8, 1)
    c.at(21, c.fault, c["a"], "kill", 60)
    c.until(36)
    r = load(c.finish())
    lives = [it for it in r.lives if it.node.kind == "viewer"]
    assert all(any(18 < it[0] < 21 for it in life.out) for life in lives), "somebody was not watching"
    listed = [int(label[6:]) for life in r.lives for it in life.requests for label, _ in getattr(it, "pictures", [])]
    hls = [a - b + 1 for a, b in zip(listed, listed[1:], strict=False) if b <= a]
    return [last - this + 1 for _, _, this, last in repeats(r)], hls


control, fault = both(run, 90)
for name, (apps, hls) in [("The last is away", control), ("The first is away", fault)]:
    print(f"{name}: apps went back by {apps} pictures, and the HLS player by {hls}.")
sys.exit(2 if any(control) else int(any(fault)))
