"""The standby's copy stalls for 5 s, and the origin then dies. A segment that it listed meanwhile is lost (P280).

In the control the copy does not stall.
"""

import time

from _hls import Feed, Playlist, Site, clip, failed, insist, sh, together, variants, verdict

FRAMES = clip(60)


def lost(name, stalls):
    site = Site(name, "--hls")
    for it in "AB":
        site.start(it)
    site.nginx()
    feed = Feed(FRAMES, site.inputs())
    feed.until(8)
    url = variants(site.edge + "/hls/master.m3u8", site.address(1))[1][0]
    for second in range(10, 25):
        feed.until(second + 0.9)
        if stalls and second == 19:
            rule = f"type filter hook input priority 0; ip saddr {site.ip['B']} ip protocol tcp drop;"
            sh(f"{site.enter['A']} nft 'table ip cut {{ chain in {{ {rule} }}; }}'")
        listed = Playlist(*insist(url, site.address(1))[1:])
    site.kill("A")
    time.sleep(5)
    statuses = [insist(it, site.address(1), 3)[0] for it, *_ in list(listed.segments.values())[-3:]]
    print(f"{name}: the last three segments gave {statuses}")
    return sum(it != 200 for it in statuses)


control, fault = together(lambda: lost("control", False), lambda: lost("stall", True))
if control:
    failed("a segment was lost with no stall")
verdict(fault, f"{fault} listed segments were lost")
