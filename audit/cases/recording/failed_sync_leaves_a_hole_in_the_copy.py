"""A standby comes up on an empty disk, and copies a match. The disk is ext4 on a thin volume, whose pool runs out for a
few seconds, so that syncs fail. Once both origins call their folders level, the standby's machine is restarted
cleanly. Its folder must then export the whole match. Control: the pool does not run out.
"""

from _store import PORTS, Clock, Film, export, failed, files_of, footage, frames_of, is_level, os, pair, path, runs
from _store import said, shutil, small_disk, sp, time, verdict, verify, wait_for

SECONDS = 14
film, frames = Film(footage("film.ts", SECONDS, kbit=6000)), frames_of("film.ts")
flags = ("--ladder", "150kbit")
pairs, clock = {it: pair(it, (flags, flags), (next(PORTS), next(PORTS))) for it in ("control", "fault")}, Clock()
[clock.feed(a, frames) for a, _ in pairs.values()], clock.until(SECONDS + 3)


def sh(command):
    sp.run(command, shell=True, check=True, cwd=path(""), stdout=sp.DEVNULL)


lacking = {}
for tag, (a, b) in pairs.items():
    b.kill(), a.stop(), small_disk(pool := tag + "-pool", 300)
    mount = f"mount -o loop,noinit_itable {pool}/disk {b.name}"
    # The pool keeps the file system's own blocks, and gives the others as they are written.
    sh(f"mkfs.ext4 -q -b 4096 -m0 {pool}/disk 256M && fallocate -l 256M {pool}/disk && {mount} && fstrim {b.name}")
    shutil.copy2(path(a.name + "/key"), path(b.name + "/key")), b.start(), time.sleep(2), sh(f"sync -f {b.name}")
    if tag == "fault":
        space = os.statvfs(path(pool))
        sh(f"fallocate -l {space.f_bavail * space.f_frsize - 2_500_000} {pool}/other")
    a.start()
    if tag == "fault":
        if not wait_for(lambda b=b: "cannot be stored" in said(b.name), 20):
            failed("no sync failed")
        time.sleep(2), os.remove(path(pool + "/other")), time.sleep(12)
    is_called_level = wait_for(lambda a=a, b=b: is_level(a, b), 30)
    b.stop(), sh(f"umount {b.name} && {mount}"), b.start(), time.sleep(3)
    is_called_level = is_called_level and wait_for(lambda a=a, b=b: is_level(a, b), 20)
    held = []
    for origin in (a, b):
        status, words = export(origin.name + ".ts", origin.name)
        held.append({it for file in files_of(origin.name + ".ts") for it in film.pictures(file)} - {-1})
        print(f"{origin.name}: pictures {runs(sorted(held[-1]))}, status {status}: {words}")
    print(f"{tag}: level {is_called_level}, and verify says {verify(b.name)}")
    a.stop(), b.stop()
    if len(held[0]) < len(frames) - 5:
        failed("an origin lacks some of the match")
    lacking[tag] = len(held[0] - held[1]) if is_called_level else 0
    if tag == "control" and (lacking[tag] or not is_called_level):
        failed("the control's copy is not whole")
verdict(lacking["fault"], f"{lacking['fault']} pictures are missing from a folder that is called level")
