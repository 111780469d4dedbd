"""What a newcomer fetches of a free stream's window at half-time is not billed (P192).

The control does the same after the end.
"""

import time

from _hls import Feed, Playlist, Site, clip, failed, get, together, variants, verdict

FRAMES = clip(24)


def share_billed(name, end_after):
    site = Site(name, f"--hls --rewind 1h --end-after {end_after}", pair=False)
    site.start("A")
    site.nginx()
    Feed(FRAMES, site.inputs()).until(38)
    address = site.address(1)
    url = next(iter(variants(site.edge + "/hls/master.m3u8", address, 1)[1]))
    sent = sum(len(get(it[0], address)[1]) for it in Playlist(get(url, address)[1], url).segments.values())
    time.sleep(23)
    billed = site.bill()["edge_bytes"]
    print(f"{name}: {sent} bytes were sent, and {billed:.0f} billed")
    return billed / sent


control, share = together(lambda: share_billed("ended", 2), lambda: share_billed("half-time", 900))
if control < 0.9:
    failed("the control is not billed")
verdict(share < 0.9, f"{share:.0%} was billed")
