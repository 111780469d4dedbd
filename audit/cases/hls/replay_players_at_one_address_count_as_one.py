"""K1540. A replay's HLS players at one address count as one, in the bill and in the edge's budget (P192, P49).

Twelve players ask the edge for a replay, whose budget has room for about six, and those that are let in fetch it all.
They have one address, or in the control each has its own.
"""

import time

from _hls import Feed, Playlist, Site, clip, failed, insist, together, variants, verdict, wait_for

CLIP = clip(20)


def trial(name, addresses):
    site = Site(name, "--hls --rewind 1h --end-after 2", pair=False, budget="4Mbit")
    site.start("A")
    site.nginx()
    Feed(CLIP, site.inputs())
    if not wait_for(lambda: "plays the replay" in site.said("A"), 50):
        failed("there is no replay")
    time.sleep(2)
    sources = [site.address(it) for it in addresses]
    players = [(variants(site.edge + "/hls/master.m3u8", it, tries=1)[1], it) for it in sources]
    admitted = [(Playlist(*insist(urls[0], it, 2)[1:]), it) for urls, it in players if urls]
    sent = sum(len(insist(url, it, 3)[1]) for playlist, it in admitted for url, *_ in playlist.segments.values())
    time.sleep(5)
    billed = site.report()["edge_bytes"]
    print(f"{name}: {len(admitted)} of 12 were let in; {sent} bytes were sent, and {billed:.0f} billed")
    return len(admitted), billed / max(sent, 1)


control, shared = together(lambda: trial("apart", range(1, 13)), lambda: trial("shared", [1] * 12))
if not (1 < control[0] < 12 and 0.7 < control[1] < 1.3):
    failed("the control is not sound")
verdict(shared[0] > control[0] or shared[1] < 0.6, f"{shared[0]} were let in, and {shared[1]:.0%} was billed")
