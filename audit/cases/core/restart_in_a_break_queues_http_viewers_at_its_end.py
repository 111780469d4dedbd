"""After a restart in a break, viewers on HTTP are queued when the video returns, however much later (P41, P6057).

A lone origin has ample room, and no edge. Its encoder is away for 60 s, and it is restarted 5 s into that.
The control has the break alone.
"""

import sys
from _sides import both
from _feeds import FeedCluster
from _record import load


def run(is_restarted):
    c = FeedCluster(sys.argv[1], 1, rates=(400,), cap=12000, loss=0, standby=False)
    audience = c.homes(2, "swarm", (2000, 8000), "open cone")
    audience += c.homes(3, "no-peers", (3000, 3000), "cone", ["--peers", "none"])
    c.start_servers()
    c.join(audience, 3, 3)
    c.at(14, c.feed_fault, "drop", 59.9)
    is_restarted and c.at(19, c.fault, c["a"], "kill", 1)
    c.until(90)
    r = load(c.finish())
    lives = [it for it in r.lives if it.node.kind == "viewer" and it.node.group == "no-peers"]
    assert all(any(11 < it[0] < 14 for it in life.out) for life in lives), "somebody was not watching"
    return [round(min([it[0] for it in life.out if it[0] > 74], default=90) - 74, 1) for life in lives]


control, fault = both(run, 140)
print(f"Seconds from the first keyframe to each picture: {control} after a break, and {fault} with a restart in it.")
sys.exit(2 if max(control) > 4 else int(max(fault) > 4))
