"""One block of the saved input is damaged, so the log has the only good copy of that video. The folder is then moved to
another disk by the manual's steps, with `cp -r`, and that disk fills. The log may be trimmed only where its input reads
back undamaged (P135, P424, P440). Control: the same with `cp -a`, which keeps the files' dates."""

import os
import shutil
import subprocess as sp
import time

from _recording import Clock, Film, Origin, export, failed, files, footage, frames_of, path, runs, small_disk, verdict

frames = frames_of(footage("in.ts", 30, kbit=4000))
film = Film("in.ts")
small_disk("old", 100)
origin = Origin("old")
Clock().feed(origin, frames).join(), origin.end()
harmed = files("old", "input")[2]
dates = os.stat(harmed)
with open(harmed, "r+b") as file:
    file.seek(409_600), file.write(bytes(4096))
os.utime(harmed, ns=(dates.st_atime_ns, dates.st_mtime_ns))
lost = {}
for name, flag in (("control", "-a"), ("fault", "-r")):
    small_disk(name, 100)
    sp.run(
        ["cp", flag, "key", "link", "input.ends", "log.ends", "input", "log", path(name)], cwd=path("old"), check=True
    )

    def held(tag):
        export(f"{name}-{tag}-input.ts", name), export(f"{name}-{tag}-log.ts", name, "--rendition", "0")  # noqa: B023
        both = [film.pictures(f"{name}-{tag}-{it}.ts") for it in ("input", "log")]  # noqa: B023
        print(f"cp {flag}, {tag} the disk fills: the input has {runs(both[0])}, and the log {runs(both[1])}")  # noqa: B023
        return set(both[0] + both[1]) - {-1}

    before, origin = held("before"), Origin(name)
    time.sleep(1)
    sp.run(["fallocate", "-l", str(shutil.disk_usage(path(name)).free - 15_000_000), path(f"{name}/other")], check=True)
    time.sleep(3), origin.stop()
    lost[name] = len(before - held("after"))
    if len(before) != 750:
        failed("the log was not whole")
if lost["control"]:
    failed("the control lost video")
verdict(lost["fault"], f"trimming deleted the only copy of {lost['fault']} pictures")
