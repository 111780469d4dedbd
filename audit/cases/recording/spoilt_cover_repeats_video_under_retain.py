"""--retain has deleted the beginning of a run, and one bit of its cover is then flipped, or the cover is deleted. That
should leave the export whole (P441). Control: the cover is left alone."""

import glob
import os
import shutil

from _recording import Clock, Film, Origin, export, failed, footage, frames_of, path, repeats, runs, verdict, verify

frames = frames_of(footage("in.ts", 24, kbit=2000))
film, origin, twice = Film("in.ts"), Origin("match", "--retain", "8MB"), {}
Clock().feed(origin, frames).join(), origin.end()
for name in ("control", "damaged", "deleted"):
    shutil.copytree(path("match"), path(name))
    [cover] = glob.glob(path(f"{name}/input/*.cover"))
    if name == "damaged":
        data = bytearray(open(cover, "rb").read())
        data[30] ^= 1
        open(cover, "wb").write(data)
    elif name == "deleted":
        os.remove(cover)
    status, _ = export(name + ".ts", name)
    got = film.pictures(name + ".ts")
    twice[name] = repeats(got)
    print(f"{name}: export has status {status} and pictures {runs(got)}; verify has status {verify(name)[0]}")
if twice["control"]:
    failed("the control repeated video")
verdict(any(twice.values()), f"pictures that come twice: {twice}")
