"""Another program uses up the disk's inodes for 15 s. The origin should stay on air, as it does when the bytes run
out, and record again afterwards. Control: the bytes run out."""

import contextlib
import os
import shutil
import subprocess as sp

from _recording import Clock, Origin, failed, footage, frames_of, path, said, small_disk, verdict, verify

frames, origins = frames_of(footage("match.ts", 28, kbit=4000)), {}
for tag in ("control", "fault"):
    small_disk(tag, 64)
    sp.run(["mount", "-o", "remount,nr_inodes=1000", path(tag)], check=True)
    origins[tag] = Origin(tag)
clock = Clock()
feeds = [clock.feed(it, frames) for it in origins.values()]
clock.until(4)
for tag, size in ("control", 1_000_000), ("fault", 0):
    os.mkdir(path(f"{tag}/junk"))
    with contextlib.suppress(OSError):
        for nth in range(1000):
            with open(path(f"{tag}/junk/{nth}"), "wb") as junk:
                junk.write(bytes(size))
clock.until(19)
for tag in origins:
    shutil.rmtree(path(f"{tag}/junk"))
feeds[-1].join()
fates = {tag: (it.end(), said(tag).count("Recording has resumed"), verify(tag)[0]) for tag, it in origins.items()}
if fates["control"] != (0, 1, 0):
    failed(f"the control: {fates}")
verdict(fates["fault"] != (0, 1, 0), f"its status, how often it resumed, and verify's status: {fates['fault']}")
