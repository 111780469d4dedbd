"""A standby whose feed is later than the origin's, and that starts after the origin has died, gives HLS players video
that they have had (P10, P281, P409, P5973).

One encoder feeds both, and reaches the standby 6 s later. In the control the standby is restarted 10 s sooner.
The player is _hls_player.py, which like any other asks only for numbers that it has not had.
"""

import sys
from _sides import both
from _cluster import Cluster
from _record import load


def run(is_fault):
    c = Cluster(sys.argv[1], 1, rates=(400,), cap=8000, budget=60000, hls=True, loss=0)
    audience = c.homes(2, "swarm", (2000, 8000), "open cone") + c.homes(
        2, "tv", (3000, 3000), "cone", kind="television"
    )
    c.start_servers()
    c["b"].behind = 150
    c.join(audience, 3, 3)
    c.at(27 if is_fault else 17, c.fault, c["b"], "kill", 2.4)
    c.at(29.2, c.fault, c["a"], "kill", 1000)
    c.until(75)
    worst = 0
    for life in (it for it in load(c.finish()).lives if it.requests):
        segments = [it for it in life.requests if it.kind == "segment" and it.status == 200]
        frames = [int(label[6:]) for it in segments for label, _ in it.pictures]
        assert segments[0].got < 25 and segments[-1].got > 68, "a player did not play on"
        worst = max(worst, len(frames) - len(set(frames)))
    return worst


control, fault = both(run, 140)
print(f"An HLS player was given {control} pictures twice in the control, and {fault} with the fault.")
sys.exit(2 if control else int(fault > 0))
