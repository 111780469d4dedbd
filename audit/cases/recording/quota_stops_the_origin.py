"""The data folder has a quota, which the recording reaches. As on a full disk, the origin must stop recording, warn,
and stay on air. Control: a disk of that size. It needs mkfs.btrfs, whose quotas refuse a write with EDQUOT.
"""

from _store import BOX, Clock, Origin, failed, footage, frames_of, os, path, said, small_disk, sp, verdict

SECONDS, MEGABYTES = 30, 24
frames = frames_of(footage("film.ts", SECONDS, kbit=6000))
os.mkdir(path("quota")), sp.run(["truncate", "-s", "4G", path("disk.img")], check=True)
for command in ("mkfs.btrfs -q disk.img", "mount -o loop disk.img quota", "btrfs quota enable quota"):
    sp.run(command.split(), cwd=BOX.folder, check=True, capture_output=True)
sp.run(["btrfs", "qgroup", "limit", str(MEGABYTES * 10**6), path("quota")], check=True)
small_disk("control", MEGABYTES)

origins, clock = [Origin(it) for it in ("control", "quota")], Clock()
[clock.feed(it, frames) for it in origins], clock.until(SECONDS)
for origin in origins:
    news = [it for it in said(origin.name).splitlines() if "watching" not in it and "Watch" not in it]
    print(f"{origin.name}: status {origin.process.poll()}", *news, sep="\n  ")
if origins[0].process.poll() is not None or "not_recording" not in said("control"):
    failed("the control did not stay on air with a full disk")
verdict(origins[1].process.poll() is not None, "whether the origin exits at its quota")
