#!/usr/bin/env python3
"""With an encoder for each origin, the replay plays twice what both sent while they were parted (P10, P266).

The path between them is cut from 14.5 s to 30.5 s, and each has a player. In the control one encoder feeds both.
"""

from _hls import FPS, Feed, Player, Site, clip, failed, rewind, spans, together, verdict, wait_for

CLIP, OTHER = clip(44), clip(44, "other", kbit=320)


def trial(name, standbys_clip):
    site = Site(name, "--hls --rewind 1h --end-after 2 --max-feed-lag 1", edge=False)
    site.start("A")
    site.start("B")
    feed, _ = Feed(CLIP, site.inputs()[:1]), Feed(standbys_clip, site.inputs()[1:])
    Player(site.url["A"] + "/hls/master.m3u8", site.address(1))
    feed.until(14.5)
    site.part()
    feed.until(20)
    Player(site.url["B"] + "/hls/master.m3u8", site.address(2))
    feed.until(30.5)
    site.heal()
    if not wait_for(lambda: "plays the replay" in site.said("B"), 50):
        failed(f"{name}: the standby did not end the broadcast")
    frames, _ = rewind(site.url["B"])
    print(f"{name}: the replay plays {spans(frames)}")
    return (len(frames) - len(set(frames))) / FPS


control, repeated = together(lambda: trial("one-encoder", CLIP), lambda: trial("two-encoders", OTHER))
if control:
    failed("the control repeats video")
verdict(repeated, f"{repeated:.0f} s are played twice")
