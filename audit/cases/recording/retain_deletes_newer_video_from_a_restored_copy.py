"""A folder has an old match in its log, from a file, and a newer one as saved input. It is copied by the manual's steps
with `cp -r`, and an origin goes on in the copy with --retain. The oldest video should go first (P426). Control: `cp
-a`."""

import os
import subprocess as sp

from _recording import Clock, Film, Origin, export, failed, footage, frames_of, path, runs, verdict

old, newer = Film(footage("old.ts", 10, kbit=4000, seed=3)), Film(footage("newer.ts", 20, kbit=4000, seed=2))
third = frames_of(footage("third.ts", 12, kbit=4000, seed=4))
Origin("match", "--input", "old.ts", "--retain", "32MB").process.wait(30)
origin, copies, kept = Origin("match", "--retain", "32MB"), {}, {}
Clock().feed(origin, frames_of("newer.ts")).join(), origin.end()
for flag in ("-a", "-r"):
    os.mkdir(path("copy" + flag))
    sp.run(
        ["cp", flag, "key", "link", "input.ends", "log.ends", "input", "log", path("copy" + flag)],
        cwd=path("match"),
        check=True,
    )
    copies[flag] = Origin("copy" + flag, "--retain", "32MB")
clock = Clock()
[it.join() for it in [clock.feed(origin, third) for origin in copies.values()]]
for flag, origin in copies.items():
    origin.end(), export(f"{origin.name}.ts", origin.name)
    kept[flag] = [[it for it in film.pictures(f"{origin.name}.ts") if it >= 0] for film in (old, newer)]
    print(
        f"cp {flag}: of the old match's 250 pictures, {runs(kept[flag][0])} are left, and of the newer one's 500,"
        f" {runs(kept[flag][1])}"
    )
is_wrong = {flag: bool(first) and len(second) < 500 for flag, (first, second) in kept.items()}
if is_wrong["-a"] or len(kept["-a"][0]) == 250:
    failed("the control went wrong")
verdict(
    is_wrong["-r"],
    f"{500 - len(kept['-r'][1])} pictures of the newer match were deleted, and {len(kept['-r'][0])} of the old one"
    f" kept",
)
