"""Soon after a restart, 40 HLS players behind one address join at once. Far more are let in than there is room for, and
those who were watching fall behind (P4, P247). In the control, each has an address of its own.
With EDGE=1 they come through an edge, from eight addresses, after a takeover.
"""

import os

from _hls import Feed, Player, Site, clip, failed, lacking, spans, together, verdict
from _places import Television

FRAMES, EDGE = clip(135), "EDGE" in os.environ


def trial(name, addresses):
    site = Site(name, "--hls", pair=EDGE, edge=EDGE, cap="100Mbit" if EDGE else "6Mbit", budget="10Mbit")
    site.start("A")
    if EDGE:
        site.start("B"), site.nginx()
    else:
        site.edge = site.url["A"]
    feed = Feed(FRAMES, site.inputs())
    feed.until(8)
    earlier = [Player(site.edge + "/hls/master.m3u8", site.address(100 + it)) for it in range(3)]
    feed.until(40), site.kill("A"), EDGE or site.start("A"), feed.until(48)
    crowd = [Television(site, feed, 1 + it % addresses) for it in range(40)]
    feed.until(130)
    playing, lost = sum(it.got[-1:] > [120] for it in crowd), max(lacking(it.frames, 50, 122) for it in earlier)
    print(f"{name}: {playing} newcomers play. By 130 s earlier players had {[spans(it.frames) for it in earlier]}")
    return playing, lost


(room, control), (playing, lost) = together(lambda: trial("control", 40), lambda: trial("trial", 8 if EDGE else 1))
if control or not room:
    failed("the control is not sound")
verdict(lost > 0 or playing > room + 2, f"{playing} got in where {room} fit, and an earlier player lacks {lost} s")
