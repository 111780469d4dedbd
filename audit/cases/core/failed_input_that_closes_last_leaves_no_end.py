"""If the one input of three that never had video is the last to close, the broadcast is never ended (P13, P480).

The origin exits with 1 and signs no end, so viewers of the other renditions wait for ever.
That input's pipe closes 2 s after the others, or in the control 2 s before them.
"""

import os
import sys
from _sides import both
from _feeds import FeedCluster


def run(is_last):
    c = FeedCluster(sys.argv[1], 1, rates=(600, 300, 150), cap=12000, loss=0, standby=False)
    audience = c.homes(3, "swarm", (2000, 8000), "open cone")
    c.start_servers()
    silent = c["a"].life.pipes.pop()
    c.join(audience, 3, 3)
    c.at(18 if is_last else 14, os.close, silent.fd)
    c.until(16)
    c.end_input()
    c.until(19)
    c.wait_for(lambda: all(it.life.ended for it in c.of("origin", "viewer")), 30)
    assert all("live" in c.said(it) for it in audience), "somebody was not watching"
    return c["a"].life.code, [it.life.code for it in audience]


control, fault = both(run, 90)
for name, (origin, viewers) in [("It closes first", control), ("It closes last", fault)]:
    print(f"{name}: the origin exited with {origin}, and the viewers with {viewers}.")
sys.exit(2 if control[1] != [0] * 3 else int(fault[1] != [0] * 3))
