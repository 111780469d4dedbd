"""After a takeover the first origin comes back and stands by, and the bill lacks some of what nginx sent (P192).

Six players join later, and follow the broadcast. Control: the first origin stays away.
"""

import time

from _hls import Feed, Player, Site, clip, failed, together, verdict

FRAMES = clip(70)


def share_billed(name, returns):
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
    share = site.bill("AB")["edge_bytes"] / sum(int(it[2]) for it in site.edge_log())
    print(f"{name}: the bill has {share:.1%} of nginx's bytes")
    return share


control, fault = together(lambda: share_billed("away", False), lambda: share_billed("back", True))
if abs(control - 1) > 0.03:
    failed("the control's bill is wrong")
verdict(abs(fault - 1) > 0.03, f"the bill has {fault:.1%} of nginx's bytes")
