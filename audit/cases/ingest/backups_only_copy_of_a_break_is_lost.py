"""A backup encoder delivers the only copy of a break, and it is saved nowhere (P419, P131, P411).

dropped: the main sends nothing from 14 s to 18 s, and goes on over the same connection. The backup has 6 s more delay.
late:    both encoders lose their connections at 14 s. The main is back at 18 s, and that backup at 18.5 s.
group:   the main dies just after a keyframe, of which there is one every 4 s. The backup is level and healthy.
restart: the origin is killed at 14 s. Both encoders are back at 18 s, and the backup has 6 s more delay.
Control: the main dies at 14 s and is back at 18 s, beside that delayed backup, which is journal 3772's case.
With no fault at all, the backup must not be saved.
"""

import glob

from _camera import AAC, FPS, H264, Show, Verdict, begin, clip, ffmpeg, pictures, sandbox, together

box = begin()
match, holed = clip(box, "match.flv", 40), box.path("holed.flv")
long = clip(box, "long.flv", 40, f"{H264.replace('-g 50', '-g 100')} {AAC}")
hole = "\"noise=drop='between(pts*tb,13.99,17.99)'\""
ffmpeg(f"-i {match} -c copy -bsf:v {hole} -bsf:a {hole} {holed}")


def run(name: str) -> float:
    show, file = Show(box, name, "rtmp"), long if name == "group" else match
    main = show.encode("main", holed if name == "dropped" else file)
    sandbox.wait_for(lambda: "An encoder connected" in box.said(name), 15)
    show.roll()
    show.until(0 if name == "group" else 6)
    backup = show.encode("backup", file, show.target(is_backup=True))
    if name == "restart":
        show.until(14)
        box.stop(show.origin, main, backup)
        show.start()
    elif name not in ("dropped", "healthy"):
        show.until(16.3 if name == "group" else 13.7)
        box.stop(main, *[backup] * (name == "late"))
    if name in ("control", "late", "restart"):
        show.until(18)
        show.encode("again", match, start=18)
    if name in ("late", "restart"):
        show.until(18.5)
        show.encode("backup-again", match, show.target(is_backup=True), start=12)
    show.until(34)
    _, said = show.export("all.ts")
    if name == "healthy" and "not on air" in said:
        sandbox.failed("a healthy backup was saved")
    found = Verdict([it for file in sorted(glob.glob(box.path(f"{name}-all*"))) for it in pictures(file)])
    print(f"{name}: {found}\n{said}")
    return len(set(range(26 * FPS)) - set(found.numbers)) / FPS


names = "dropped", "late", "group", "restart"
control, healthy, *faults = together(*[(run, it) for it in ("control", "healthy", *names)])
if control or healthy:
    sandbox.failed("the control lost video")
lost = dict(zip(names, faults, strict=True))
sandbox.verdict(any(faults), f"seconds that the backup delivered and no export has: {lost}")
