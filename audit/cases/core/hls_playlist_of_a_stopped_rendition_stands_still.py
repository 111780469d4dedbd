"""An HLS player whose rendition has stopped gets the same playlist for good, while the others go on (P60, P54).

It gets neither new segments nor an error that would send it to another rendition. Apps move within seconds.
Three encoders feed three renditions, and the player has the best. That one stops, or in the control the lowest.
"""

import sys
from _sides import both
from _feeds import FeedCluster
from _record import load, seconds_missed


def run(is_its_own):
    c = FeedCluster(sys.argv[1], 1, rates=(600, 300, 150), cap=12000, loss=0, standby=False, budget=60000, hls=True)
    apps, players = c.homes(1, "app", (4000, 4000), "open"), c.homes(1, "tv", (3000, 3000), "cone", kind="television")
    c.start_servers()
    c.join(apps, 3, 1)
    c.join(players, 8, 1)
    c.at(18, c.feed_fault, "drop", 60, None, [0 if is_its_own else 2])
    c.until(55)
    r = load(c.finish())
    app, player = ([it for it in r.lives if it.node.kind == kind][0] for kind in ("viewer", "television"))
    assert not seconds_missed(r, app, 30, 48), "the app did not go on"
    assert any(it.kind == "segment" and it.got < 18 for it in player.requests), "the player never began"
    late = [it for it in player.requests if it.got > 35]
    return [sum(it.kind == "segment" and it.status == 200 for it in late), sum(it.status != 200 for it in late)]


control, fault = both(run, 100)
for name, (segments, errors) in [("Another stops", control), ("Its own stops", fault)]:
    print(f"{name}: from 17 to 37 s later, the player got {segments} segments and {errors} errors.")
sys.exit(2 if control[0] < 5 else int(fault[0] < 5 and not fault[1]))
