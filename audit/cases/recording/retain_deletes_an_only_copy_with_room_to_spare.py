"""A folder holds a match that was played from a file, so its log is the only copy. A second match then goes through a
ladder whose log grows faster than its input. With --retain, the log that saved input covers is to be trimmed first, and
the oldest video is to go only once the folder would not fit otherwise (P426, P135). Control: the same with a --retain
that is never reached."""

import time

from _recording import Clock, Film, Origin, export, failed, files, footage, frames_of, megabytes, said, verdict

first, second = (
    Film(footage("first.ts", 4, kbit=2000)),
    frames_of(footage("second.ts", 80, kbit=300, seed=2, more="-vf noise=alls=40:allf=t")),
)
LIMITS, origins, most = {"control": 900, "fault": 40}, {}, {}
for name, limit in LIMITS.items():
    Origin(name, "--input", "first.ts", "--retain", f"{limit}MB").process.wait(30)
    export(name + "-before.ts", name)
    if first.pictures(name + "-before.ts") != list(range(100)):
        failed("the first match was not recorded")
for name, limit in LIMITS.items():
    origins[name] = Origin(name, "--ladder", "3Mbit,2Mbit,1Mbit", "--retain", f"{limit}MB")
clock, gone = Clock(), {}
feeds = [clock.feed(it, second) for it in origins.values()]
while any(it.is_alive() for it in feeds):
    time.sleep(0.2)
    for name in LIMITS:
        if name not in gone and not files(name, "log")[0].endswith("000000000000.seg"):
            gone[name] = f"its first file went at {time.time() - clock.began:.0f} s"
kept = {}
for name, origin in origins.items():
    origin.end()
    status, notes = export(name + ".ts", name)
    kept[name] = len([it for it in first.pictures(name + ".ts") if it >= 0])
    print(
        f"{name}, --retain {LIMITS[name]}MB: input {megabytes(name, 'input'):.1f} MB, log {megabytes(name, 'log'):.1f}"
        f" MB; {gone.get(name, 'nothing went')}"
    )
    print(f"  the export has {kept[name]} of the first match's 100 pictures, and said {notes!r}")
    print("  the origin said:", [it for it in said(name).splitlines() if "--retain" in it])
if kept["control"] < 100:
    failed("the control lost video")
if kept["fault"] == 100 and megabytes("control", "log") < 45:
    failed("the ladder did not write enough")
verdict(
    kept["fault"] < 100,
    f"{100 - kept['fault']} of 100 pictures of the first match were deleted; the only copies of both take"
    f" {megabytes('fault', 'input') + 1.2:.0f} of 40 MB",
)
