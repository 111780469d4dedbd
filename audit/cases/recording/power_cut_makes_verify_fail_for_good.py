"""The power is cut under a live origin on ext4, 50 times. Each cut is a copy of the disk's image, which has only what
had been written to the disk. Nothing that was synced is harmed, so `verify` should find no damage (P434), least of all
once an origin has started on the folder again (P439). Control: a copy of the files at the same moment, which is what a
kill leaves."""

import os
import re
import signal
import subprocess as sp
import time

from _recording import BOX, Clock, Origin, failed, footage, frames_of, path, real_disk, verdict, verify

frames = frames_of(footage("in.ts", 75, kbit=1000))
real_disk("disk", 64)
origin, clock, bad = Origin("disk", udp=9000), Clock(), {"kill": 0, "cut": 0}
clock.feed(origin, frames), os.mkdir(path("cut"))
for nth in range(50):
    clock.until(3 + nth * 1.13)
    origin.signal(signal.SIGSTOP), time.sleep(0.05)
    sp.run("cp disk.img cut.img && rm -rf kill && cp -a disk kill", shell=True, cwd=BOX.folder, check=True)
    origin.signal(signal.SIGCONT)
    sp.run(["mount", "-o", "loop", path("cut.img"), path("cut")], check=True)
    for name in bad:
        if verify(name)[0]:
            again = Origin(name, udp=9001)
            time.sleep(0.7), again.stop()
            status, text = verify(name)
            bad[name] += status != 0
            for file, at, size in re.findall(r"(\S+) at byte (\d+): (\d+) bytes are damaged", text):
                tail = open(path(file), "rb").read()[int(at) :]
                print(
                    f"{name} {nth}: status {status}, {file} has {size} damaged bytes at {at}; they are its end:"
                    f" {len(tail) == int(size)},",
                    f"and all zeros: {not any(tail)}",
                )
    sp.run(["umount", path("cut")], check=True)
if bad["kill"]:
    failed("the control was found damaged")
verdict(bad["cut"], f"verify reported damage after {bad['cut']} of 50 power cuts, and after 0 of 50 kills")
