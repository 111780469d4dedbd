"""A folder is copied onto one backup again and again, as by rsync with no --delete. One copy is made while the disk is
full, so the backup keeps `log/N.short` after room is made and a later match is recorded from a file. It is restored to
a disk that is then a little above its floor. At its start, with no input, the origin deletes that match (P135, P427,
P439). Control: only the last copy is restored."""

import os
import shutil
import time

from _recording import Film, Origin, export, failed, footage, path, runs, small_disk, verdict, verify

film = Film(footage("match.ts", 16, kbit=4000))
footage("earlier.ts", 3, seed=2)


def leave_free(name, megabytes):
    with open(path(f"{name}/junk"), "wb") as junk:
        junk.write(bytes(shutil.disk_usage(path(name)).free - megabytes * 10**6))


def copy(source, target):
    shutil.copytree(path(source), path(target), dirs_exist_ok=True, ignore=shutil.ignore_patterns("junk"))


small_disk("data", 64), leave_free("data", 6)
Origin("data", "--input", "earlier.ts").process.wait(30)
copy("data", "fault-backup")
os.remove(path("data/junk"))
Origin("data", "--input", "match.ts").process.wait(40)
kept = {}
for tag in ("control", "fault"):
    copy("data", f"{tag}-backup")
    small_disk(tag, 64), copy(f"{tag}-backup", tag), leave_free(tag, 12)
    origin = Origin(tag)
    time.sleep(2), origin.stop(), export(f"{tag}.ts", tag)
    kept[tag] = [it for it in film.pictures(f"{tag}.ts") if it >= 0]
    print(f"{tag}: the match has {runs(kept[tag])}, and verify exits with {verify(tag)[0]}")
if len(kept["control"]) != 400:
    failed("the control lost video")
verdict(len(kept["fault"]) < 400, f"{len(kept['fault'])} of the match's 400 pictures are left")
