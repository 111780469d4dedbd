#!/usr/bin/env python3
"""When parted origins meet, a live playlist names other segments under numbers that it has given out (P280, P281, RFC
8216 6.2.1).

The path between the origins is cut from 14.5 s to 30.5 s. One player is behind nginx, and one comes to the standby,
which so keeps the broadcast. The first player then skips video, which also leaves the replay. The control has no cut.
"""

from _hls import FPS, Feed, Player, Site, clip, failed, hls_replay, spans, together, verdict

CLIP = clip(50)


def trial(name, is_cut):
    site = Site(name, "--hls --rewind 1h --end-after 2")
    site.start("A")
    site.start("B")
    site.nginx()
    feed, master = Feed(CLIP, site.inputs()), site.edge + "/hls/master.m3u8"
    player = Player(master, site.address(1))
    feed.until(14.5)
    is_cut and site.part()
    feed.until(18)
    Player(site.url["B"] + "/hls/master.m3u8", site.address(2))
    feed.until(30.5)
    is_cut and site.heal()
    feed.until(62)
    replay, _ = hls_replay(master, site.address(3))
    print(f"{name}: the player got {spans(player.frames)}, and saw {player.faults}; the replay has {spans(replay)}")
    if len(player.frames) < 30 * FPS:
        failed("the player did not play")
    return player.faults


control, faults = together(lambda: trial("whole", False), lambda: trial("cut", True))
if control:
    failed("the control's playlist changed")
verdict(faults, "; ".join(faults) or "the playlist only grew")
