"""An origin and its standby play one file. The origin dies, and comes back on an empty disk with the key, as the manual
allows. The standby is then stopped. No viewer should see any picture twice (P10, P406, P410). Control: it comes back on
its own disk."""

import os
import shutil

from _recording import BOX, Clock, Film, export, failed, footage, pair, path, repeats, runs, verdict, wait_for

film, flags = Film(footage("in.ts", 50)), [("--input", "in.ts")] * 2
pairs, viewers, clock = {}, {}, Clock()
for tag in ("control", "fault"):
    pairs[tag] = pair(tag, flags)
    viewers[tag] = BOX.watch(tag + "-viewer", pairs[tag][0].link)
clock.until(15)
[a.kill() for a, _ in pairs.values()]
os.rename(path("fault-a"), path("lost")), os.mkdir(path("fault-a")), shutil.copy2(path("lost/key"), path("fault-a/key"))
clock.until(30)
[a.start() for a, _ in pairs.values()]
clock.until(42)
[b.stop() for _, b in pairs.values()]
wait_for(lambda: all(it.poll() is not None for it in viewers.values()), 60)
twice = {}
for tag, (a, b) in pairs.items():
    got = film.pictures(tag + "-viewer.ts")
    twice[tag], (status, notes) = repeats(got), export(tag + ".ts", a.name, b.name)
    print(
        f"{tag}: the viewer played {runs(got)}; the joined export has {runs(film.pictures(tag + '.ts'))}, and said"
        f" {notes!r}"
    )
    if max(got, default=0) < 1150:
        failed("the viewer did not see the end")
if twice["control"]:
    failed("the control repeated video")
verdict(twice["fault"], f"the viewer saw {twice['fault']} pictures twice, as live")
