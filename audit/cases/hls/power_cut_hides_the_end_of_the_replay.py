"""After a power cut, the replay lacks what the unsynced `log.ends` lacks, though the log is whole (P267, P538).

The disk is synced 8 s into a match of 20 s, as the kernel does about every 30 s. The server loses power 3 s after the
match is ended, and returns on what had reached its ext4 disk. In the control the disk is synced again first.
"""

import atexit
import signal
import time

from _hls import BINARY, Site, clip, failed, lacking, rewind, sh, spans, together, verdict

clip(20)


def trial(name, is_synced):
    site = Site(name, "--rewind 1h", pair=False, edge=False, command="serve")
    disk = site.data("A")
    sh(f"truncate -s 64M {name}.img && /usr/sbin/mkfs.ext4 -q {name}.img")
    sh(f"mkdir {disk} && mount -o loop {name}.img {disk}")
    atexit.register(sh, f"umount --lazy {disk}")
    site.start("A")
    time.sleep(2)
    encoder = site.publish(site.stream("add derby"))
    time.sleep(8)
    sh(f"sync -f {disk}")
    encoder.wait(60)
    site.stream("end derby")
    time.sleep(3)
    site.process["A"].send_signal(signal.SIGSTOP)
    if is_synced:
        sh(f"sync -f {disk}")
    time.sleep(0.3)
    sh(f"cp {name}.img {name}-cut.img")
    site.kill("A")
    sh(f"umount --lazy {disk} && mount -o loop {name}-cut.img {disk}")
    if "ends with the end of the broadcast" not in sh(f"{BINARY} verify {disk}/streams/derby"):
        failed("the log is not whole")
    site.start("A")
    time.sleep(5)
    frames, lease = rewind(site.url["A"] + "/derby")
    print(f"{name}: the replay has {spans(frames)}, and is_over is {lease.get('is_over')}")
    return lacking(frames, 2, 19.5)


control, missing = together(lambda: trial("synced", True), lambda: trial("cut", False))
if control:
    failed("the control's replay is not whole")
verdict(missing, f"the replay lacks {missing:.1f} s that the log has")
