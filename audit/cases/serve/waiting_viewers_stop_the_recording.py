"""One match is live on a pair of servers, each with 2 GB free of 8. Each of 26 later fixtures, none of which has begun,
gets one early viewer.

They have no video, so the live match must still be recorded whole. Control: the same fixtures, with nobody waiting.
The disks are sparse files, so they take next to no room.
"""

import atexit
import shutil
import subprocess as sp
import time

from _serve import BOX, Server, Viewer, encode, failed, pair, path, pictures_in, sh, verdict

FIXTURES, SECONDS = 26, 40


def give_disk(server):
    disk = server.name + ".disk"
    sh(
        f"truncate -s 8G {disk}.img && mkfs.ext4 -q -m 0 -N 4096 {disk}.img && mkdir {disk} && mount -o"
        f" loop,noinit_itable {disk}.img {disk}"
    )
    atexit.register(lambda: (BOX.stop_all(), sp.run(["umount", "--quiet", "--lazy", path(disk)])))
    sh(f"fallocate -l {shutil.disk_usage(path(disk)).free - 2 * 10**9} {disk}/earlier-matches")
    server.data = disk + "/data"


def trial(tag, nth, waiting):
    first, standby = pair(tag, nth, start=False)
    for step in (give_disk, Server.start, Server.ready):
        step(first), step(standby)
    fixtures, match = [first.add(f"fixture-{it}") for it in range(FIXTURES)], first.add("derby")
    encoder = encode(tag + "-encoder", match, seconds=SECONDS)
    first.await_state("derby", "live")
    time.sleep(5)
    for it, fixture in enumerate(fixtures[:waiting]):
        Viewer(f"{tag}-{it}", fixture["link"], "--listen", f"11.{20 + it}.0.1:0")
    time.sleep(15)
    free, files = shutil.disk_usage(path(first.data)).free, int(sh(f"du -sb {first.data} || true").split()[0])
    print(f"{tag}: {first.show('derby')['warnings']}")
    encoder.wait(SECONDS + 10)
    time.sleep(1)
    first.terminate(), standby.terminate()
    BOX.stop_all()
    return pictures_in(*[f"{it.data}/streams/derby" for it in (first, standby)]), free, files


results = {"control": trial("control", 1, 0), "waiting": trial("waiting", 3, FIXTURES)}
for tag, (pictures, free, files) in results.items():
    print(
        f"{tag}: {pictures} of {SECONDS * 25} pictures can be exported from both servers together."
        f" The first one's files took {files / 1e6:.0f} MB, and {free / 1e6:.0f} of 2000 MB stayed free"
    )
is_short = {tag: pictures < SECONDS * 25 - 25 for tag, (pictures, *_) in results.items()}
if is_short["control"]:
    failed("the control was not recorded")
verdict(
    is_short["waiting"],
    "viewers of matches that had not begun stopped the live one's recording"
    if is_short["waiting"]
    else "it is recorded whole",
)
