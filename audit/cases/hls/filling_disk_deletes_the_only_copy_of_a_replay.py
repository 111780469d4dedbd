"""A disk that is far from full deletes the only copy of the window that a lost origin sent (P135, P266).

The first origin is lost at 16 s. Another program then takes the standby's disk down to 2.7 times its floor for
4 s, at which nothing is trimmed yet. In the control it stops at 3.6 times.
"""

import atexit
import os
import shutil

from _hls import Feed, Site, clip, failed, lacking, rewind, sh, spans, together, verdict

FRAMES = clip(36)
DISK_BYTES = 80_000_000
FLOOR_BYTES = DISK_BYTES // 8


def trial(name, floors):
    site = Site(name, "--rewind 1h", edge=False)
    disk = site.data("B")
    sh(f"mkdir {disk} && mount -t tmpfs -o size={DISK_BYTES} tmpfs {disk}")
    atexit.register(sh, f"umount --lazy {disk}")
    site.start("A")
    site.start("B")
    feed = Feed(FRAMES, site.inputs())
    feed.until(16)
    site.kill("A")
    feed.until(24)
    sh(f"fallocate -l {shutil.disk_usage(disk).free - int(floors * FLOOR_BYTES)} {disk}/other")
    feed.until(28)
    os.remove(f"{disk}/other")
    feed.until(37)
    frames, _ = rewind(site.url["B"])
    print(f"{name}: the window has {spans(frames)}")
    return lacking(frames, 4, 12)


control, missing = together(lambda: trial("roomy", 3.6), lambda: trial("short", 2.7))
if control:
    failed("the control's window is not whole")
verdict(missing, f"the window lacks {missing:.0f} s of the 8 that were checked")
