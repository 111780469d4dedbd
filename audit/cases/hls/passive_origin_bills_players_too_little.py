"""After a takeover the first origin comes back and stands by, and the bill lacks some of what nginx sent (P192).

Six players join later, and follow the broadcast. Control: the first origin stays away.
"""

import time

from _hls import Feed, Player, Site, clip, failed, together, verdict

FRAMES = clip(70)


def is_wrong(name, returns):
    site = Site(name, "--hls --rewind 1h --end-after 900")
    site.start("A"), site.start("B"), site.nginx()
    feed = Feed(FRAMES, site.inputs())
    feed.until(6)
    site.kill("A")
    feed.until(12)
    if returns:
        site.start("A")
    feed.until(20)
    players = [Player(site.edge + "/hls/master.m3u8", site.address(it), seconds=45) for it in range(1, 7)]
    [it.join(60) for it in players]
    time.sleep(8)
    logged = sum(int(it[2]) for it in site.edge_log())
    billed, estimated = (it["edge_bytes"] / logged for it in (site.bill("AB"), site.report("AB")))
    print(f"{name}: the bill has {billed:.1%} of nginx's bytes, and the estimate {estimated:.1%}")
    return abs(billed - 1) > 0.03 or abs(estimated - 1) > 0.15


control, fault = together(lambda: is_wrong("away", False), lambda: is_wrong("back", True))
if control:
    failed("the control's bill or estimate is wrong")
verdict(fault, "whether the bill or its estimate is wrong")
