"""A standby that deleted its copies for room never fetches them again, so the window dies with the origin (P266).

Another program takes the standby's disk down to 1.6 times its floor from 14 to 17 s, and then frees it all. The first
origin is lost 25 s later. In the control the disk is left alone.
"""

import atexit
import os
import shutil

from _hls import Feed, Site, clip, failed, lacking, rewind, sh, spans, together, verdict

FRAMES = clip(50)
DISK_BYTES = 80_000_000
FLOOR_BYTES = DISK_BYTES // 8


def trial(name, is_filled):
    site = Site(name, "--rewind 1h", edge=False)
    disk = site.data("B")
    sh(f"mkdir {disk} && mount -t tmpfs -o size={DISK_BYTES} tmpfs {disk}")
    atexit.register(sh, f"umount --lazy {disk}")
    site.start("A")
    site.start("B")
    feed = Feed(FRAMES, site.inputs())
    if is_filled:
        feed.until(14)
        sh(f"fallocate -l {shutil.disk_usage(disk).free - int(1.6 * FLOOR_BYTES)} {disk}/other")
        feed.until(17)
        os.remove(f"{disk}/other")
    feed.until(42)
    site.kill("A")
    feed.until(51)
    frames, _ = rewind(site.url["B"])
    print(f"{name}: the window has {spans(frames)}")
    return lacking(frames, 4, 38)


control, missing = together(lambda: trial("roomy", False), lambda: trial("filled", True))
if control:
    failed("the control's window is not whole")
verdict(missing, f"the window lacks {missing:.0f} s")
