#!/usr/bin/env python3
"""After the two origins have lost each other for a few seconds, the rewind window ends there for good (P260, P266,
P538).

Only the path between them is cut, from 14.5 s to 24.5 s. The standby takes over, finds no viewers and gives way, and
the first origin broadcasts all 60 s to an HLS player. Leases then say that the video ends at 24 s and is not over, and
a seek into the cut plays nothing after it.
"""

from _hls import Feed, Player, Site, clip, failed, lacking, rewind, spans, together, verdict, wait_for

CLIP = clip(60)


def trial(name, is_cut):
    site = Site(name, "--hls --rewind 1h --end-after 2", edge=False)
    site.start("A")
    site.start("B")
    feed = Feed(CLIP, site.inputs())
    player = Player(site.url["A"] + "/hls/master.m3u8", site.address(1))
    if is_cut:
        feed.until(14.5)
        site.part()
        feed.until(24.5)
        site.heal()
    feed.until(60)

    def replaying():
        return [site.url[it] for it in "AB" if "plays the replay" in site.said(it)]

    if not wait_for(replaying, 40):
        failed(f"{name} did not end")
    origin = replaying()[0]
    whole, lease = rewind(origin)
    length = (lease["end_ms"] - lease["start_ms"]) / 1000
    sought, _ = rewind(origin, at=lease["start_ms"] + 19_000)
    print(
        f"{name}: live {spans(player.frames)}; from the start it plays {spans(whole)}, and from 19 s {spans(sought)};",
        f"leases say {length:.0f} s, is_over {lease['is_over']}",
    )
    return length < 55 or not lease["is_over"] or lacking(sought, 28, 58) > 0


control, is_there = together(lambda: trial("whole", False), lambda: trial("cut", True))
if control:
    failed("the control's replay is not whole")
verdict(is_there, "the replay stops at the cut" if is_there else "the replay is whole")
