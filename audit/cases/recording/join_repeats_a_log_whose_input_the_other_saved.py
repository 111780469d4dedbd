"""One encoder feeds an origin and its standby, whose folder is whole. The first has a run in its log only, because it
started on a full disk, or because --retain has deleted that run's input. The export of both folders plays that video
twice, and out of order (P132, P433). Control: the first origin has room and no --retain."""

import time

from _recording import Clock, Film, export, failed, footage, frames_of, pair, path, runs, small_disk, verdict

frames, film = frames_of(footage("one.ts", 40, kbit=1500)), Film("one.ts")
small_disk("full-a", 64)
with open(path("full-a/junk"), "wb") as junk:
    junk.write(bytes(57 * 10**6))
pairs = {"control": pair("control"), "full": pair("full"), "retain": pair("retain", flags=(("--retain", "6MB"), ()))}
clock = Clock()
feeds = [clock.feed(origin, frames) for both in pairs.values() for origin in both]
for tag in ("control", "retain"):
    clock.at(10, pairs[tag][0].kill), clock.at(15, pairs[tag][0].start)
[it.join() for it in feeds], time.sleep(1)
[it.stop() for both in pairs.values() for it in reversed(both)]
wrong = set()
for tag, (a, b) in pairs.items():
    for nth, folders in enumerate(((b.name,), (a.name, b.name), (b.name, a.name))):
        status, _ = export(f"{tag}{nth}.ts", *folders)
        got = film.pictures(f"{tag}{nth}.ts")
        print(f"export {' '.join(folders)}: status {status}, pictures {runs(got)}")
        if got != list(range(1000)):
            (nth == 0 or tag == "control") and failed("the control, or the standby's own folder, is not whole")
            wrong.add(tag)
verdict(wrong, f"joins that are not pictures 0-999, though the standby's folder has just those: {sorted(wrong)}")
