"""An origin that is restarted in a long break offers its window at once, and its playlists only grow (P251, P281).

It returns on its own disk, after which its numbers must not jump, or on a copy, which it cannot know to be the last.
"""

import os
import shutil

from _hls import FPS, Feed, Player, Site, clip, hls_replay, lacking, path, spans, together, verdict

FRAMES = clip(64)


def trial(name, is_copied):
    site = Site(name, "--hls --rewind 1h", pair=False)
    site.start("A")
    site.nginx()
    feed, master = Feed(FRAMES[: 13 * FPS], site.inputs()), site.edge + "/hls/master.m3u8"
    player = Player(master, site.address(1))
    feed.until(32)
    site.kill("A")
    if is_copied:
        os.rename(site.data("A"), path(name + "-lost"))
        shutil.copytree(path(name + "-lost"), site.data("A"))
    site.start("A")
    feed.until(35)
    window, _ = hls_replay(master, site.address(2))
    newcomer = Player(master, site.address(3))
    feed.until(44)
    Feed(FRAMES, site.inputs(), 44 * FPS).until(63)
    has_jumped, faults = player.last.first != min(player.said), player.faults + newcomer.faults
    played = [spans(it.frames) for it in (player, newcomer)]
    print(f"{name}: the window had {spans(window)}; players got {played}, and saw {faults}; a jump: {has_jumped}")
    missing = lacking(window, 2, 12) + sum(lacking(it.frames, 48, 56) for it in (player, newcomer))
    return missing or faults or has_jumped != is_copied


verdict(any(together(lambda: trial("own", False), lambda: trial("copy", True))), "whether a player was let down")
