"""An encoder pads its MPEG-TS to 6 Mbit/s. It sends a quiet scene of 1 Mbit/s, and then a busy one of 6. One block of
the saved input is damaged, so the log has the only good copy of that video, and then the disk fills. The log may be
trimmed only where its input reads back undamaged (P135, P440). Fault: the damage is 12 s before the busy scene.
Control: it is 22 s before."""

import os
import shutil
import subprocess as sp
import time

from _recording import Clock, Film, Origin, export, failed, files, footage, frames_of, path, runs, small_disk, verdict

first, later = (
    frames_of(footage("in.ts", 36, kbit=1000, more="-muxrate 6M")),
    frames_of(footage("later.ts", 6, kbit=6000, seed=2)),
)
film, PLACES, origins, before = Film("in.ts"), {"control": 7, "fault": 12}, {}, {}
for nth, name in enumerate(PLACES):
    small_disk(name, 100)
    origins[name] = Origin(name, udp=9000 + nth)


def broadcast(frames):
    clock = Clock()
    [it.join() for it in [clock.feed(origin, frames) for origin in origins.values()]]


def held(name, when):
    export(f"{name}-{when}-input.ts", name), export(f"{name}-{when}-log.ts", name, "--rendition", "0")
    both = [[it for it in film.pictures(f"{name}-{when}-{kind}.ts") if it >= 0] for kind in ("input", "log")]
    print(f"{name}, {when} the disk fills: the input has {runs(both[0])}, and the log {runs(both[1])}")
    return set(both[0] + both[1])


broadcast(first + later)
for name, place in PLACES.items():
    file = files(name, "input")[place]
    dates = os.stat(file)
    with open(file, "r+b") as opened:
        opened.seek(409_600), opened.write(bytes(4096))
    os.utime(file, ns=(dates.st_atime_ns, dates.st_mtime_ns))
    before[name] = held(name, "before")
    sp.run(["fallocate", "-l", str(shutil.disk_usage(path(name)).free - 15_000_000), path(f"{name}/other")], check=True)
time.sleep(3)
lost = {name: len(before[name] - held(name, "after")) for name in PLACES}
if lost["control"]:
    failed("the control lost video")
verdict(lost["fault"], f"trimming deleted the only copy of {lost['fault']} pictures")
