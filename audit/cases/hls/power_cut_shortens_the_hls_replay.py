"""After a power cut, the HLS replay lacks video that the log has (U4; P251, P267).

The server loses power 3 s after the match is ended: it returns on what had reached its ext4 disk by then. In the
control the disk is synced first.
"""

import atexit
import signal
import time

from _hls import Site, clip, failed, hls_replay, lacking, rewind, sh, spans, together, verdict

clip(20)


def trial(name, is_synced):
    site = Site(name, "--hls --rewind 1h", pair=False, edge=False, command="serve")
    disk = site.data("A")
    sh(f"truncate -s 64M {name}.img && /usr/sbin/mkfs.ext4 -q {name}.img")
    sh(f"mkdir {disk} && mount -o loop {name}.img {disk}")
    atexit.register(sh, f"umount --lazy {disk}")
    site.start("A")
    time.sleep(2)
    site.publish(site.stream("add derby")).wait(60)
    site.stream("end derby")
    time.sleep(3)
    site.process["A"].send_signal(signal.SIGSTOP)
    if is_synced:
        sh(f"sync -f {disk}")
    time.sleep(0.3)
    sh(f"cp {name}.img {name}-cut.img")
    site.kill("A")
    sh(f"umount --lazy {disk} && mount -o loop {name}-cut.img {disk}")
    site.start("A")
    time.sleep(3)
    logged, _ = rewind(site.url["A"] + "/derby")
    frames, playlist = hls_replay(site.url["A"] + "/derby/hls/master.m3u8")
    print(f"{name}: the log has {spans(logged)}, and HLS {spans(frames)}; it ends {playlist.text[-40:]!r}")
    if lacking(logged, 2, 18):
        failed("the log is not whole")
    return lacking(frames, 2, 18)


control, missing = together(lambda: trial("synced", True), lambda: trial("cut", False))
if control:
    failed("the control's replay is not whole")
verdict(missing, f"the HLS replay lacks {missing:.0f} s of the 16 that were checked")
