"""With no edge and no window, an origin that returns in a break on a copy of its disk gives players 503 (P251, P405).

It does the same after a reboot. In the control it returns on its own disk.
"""

import os
import shutil

from _hls import FPS, Feed, Player, Site, clip, failed, path, together, verdict

FRAMES = clip(14)


def trial(name, is_copied):
    site = Site(name, "--hls", pair=False, edge=False)
    site.start("A")
    feed = Feed(FRAMES[: 13 * FPS], site.inputs())
    player = Player(site.url["A"] + "/hls/master.m3u8", site.address(1))
    feed.until(16)
    site.kill("A")
    if is_copied:
        os.rename(site.data("A"), path(name + "-lost"))
        shutil.copytree(path(name + "-lost"), site.data("A"))
    site.start("A")
    feed.until(20)
    player.errors.clear()
    feed.until(34)
    refusals = [it for it in player.errors if "playlist" in it]
    print(f"{name}: the player saw {refusals}, and {len(player.faults)} wrong playlists")
    return bool(refusals)


control, fault = together(lambda: trial("own", False), lambda: trial("copy", True))
if control:
    failed("the control's player was refused")
verdict(fault, "whether the player was refused")
