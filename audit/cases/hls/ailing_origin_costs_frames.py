"""Both origins have one encoder's feed, and the one on air lives but can send no video. The standby has every frame,
so an app and an HLS player behind nginx must lose none. `unfed`: the origin's feed is cut. `hung`: its disk hangs.
Control: it is killed."""

import atexit
import subprocess as sp
from pathlib import Path

from _hls import BOX, FPS, Feed, Player, Site, clip, failed, frames_in, path, sh, spans, together, verdict

FRAMES = clip(32)


def trial(name: str) -> bool:
    """Returns whether any frame was lost."""
    site = Site(name, "--hls")
    disk = site.data("A")
    if name == "hung":
        sh(f"mkdir {disk} && mkfs.ext4 -q -m0 {disk}.img 400M && mount -o loop {disk}.img {disk}")
        atexit.register(sp.run, ["fsfreeze", "-u", disk], capture_output=True)
    site.start("A")
    site.start("B")
    site.nginx()
    BOX.watch(name, Path(disk, "link").read_text().strip())
    feed = Feed(FRAMES, site.inputs())
    feed.until(7)
    player = Player(f"{site.edge}/hls/master.m3u8", site.address(1))
    feed.until(13)
    if name == "hung":
        sh(f"fsfreeze -f {disk}")
    elif name == "unfed":
        feed.targets = site.inputs()[1:]
    else:
        site.kill("A")
    feed.until(31)
    watched = Path(path(f"{name}.ts")).read_bytes()
    got = frames_in(watched[: len(watched) // 188 * 188]), list(player.frames)
    print(f"{name}: the app has {spans(got[0])}, and the player {spans(got[1])}")
    return any(not it or it != list(range(it[0], it[-1] + 1)) or it[-1] < 24 * FPS for it in got)


control, *faults = together(*(lambda it=it: trial(it) for it in ("killed", "unfed", "hung")))
if control:
    failed("frames were lost when the origin was killed")
verdict(any(faults), f"frames were lost at {sum(faults)} of {len(faults)} faults")
