"""The main encoder dies at 14 s and is back at 18 s. A backup with 6 s more delay (or a link that stalled) delivers
the gap after that, and it is saved nowhere.

Control: the backup is level.
"""

import glob

from _camera import FPS, Link, Show, Verdict, begin, clip, pictures, sandbox, together

box = begin()
match = clip(box, "match.flv", 40)


def run(name: str) -> float:
    show = Show(box, name, "rtmp")
    link = Link(show.input_port)
    main = show.encode("main", match)
    sandbox.wait_for(lambda: "An encoder connected" in box.said(name), 15)
    show.roll()
    show.until(6 if name == "delayed" else 0)
    show.encode("backup", match, show.target(link.port, is_backup=True))
    show.until(13)
    link.rate = 0 if name == "stalled" else None
    show.until(13.7)
    box.stop(main)
    show.until(18)
    show.encode("again", match, start=18)
    show.until(20)
    link.rate = None
    show.until(32)
    file, said = show.export("all.ts")
    found = Verdict([it for file in sorted(glob.glob(box.path(f"{name}-all*"))) for it in pictures(file)])
    print(f"{name}: {found}\n{said}")
    return len(set(range(14 * FPS, 18 * FPS)) - set(found.numbers)) / FPS


control, *faults = together(*[(run, it) for it in ("level", "delayed", "stalled")])
if control:
    sandbox.failed("the control lost video")
sandbox.verdict(any(faults), f"the exports lack {faults} s that the backup delivered")
