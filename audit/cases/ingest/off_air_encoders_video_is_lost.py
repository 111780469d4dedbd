"""The origin receives video from an encoder that is not on air, and has no other copy. None of it is recorded.

displaced: a link stalls from 5 s to 12 s, and then delivers it all. A second encoder took over at 8 s.
killed: a second encoder waits from 18 s for one that is far behind, and the origin is killed at 27 s.

Control: the link stalls, and there is no second encoder.
"""

import glob
import os

from _camera import FPS, Link, Show, Verdict, begin, clip, exported, pictures, sandbox, together

box = begin()
match = clip(box, "match.flv", 40)


def run(name):
    show = Show(box, name, "rtmp")
    link = Link(show.input_port)
    show.encode("first", match, show.target(link.port))
    sandbox.wait_for(lambda: "An encoder connected" in box.said(name), 15)
    show.roll()
    show.until(5)
    link.rate, start = (0.2 * os.path.getsize(match) / 40, 18) if name == "killed" else (0, 8)
    show.until(start)
    if name != "control":
        show.encode("second", match, start=start)
    if name != "killed":
        show.until(12)
        link.rate = None
    show.until(27)
    show.origin.kill()
    wanted, lost = set(range(18 * FPS, 22 * FPS) if name == "killed" else range(20 * FPS)), 0
    for kind in "ts", "mp4":
        found, said = exported(show, f"{kind}.{kind}")
        apart = [it for file in glob.glob(box.path(f"{name}-{kind}.off-air.{kind}")) for it in pictures(file)]
        print(f"{name}: the export has {Verdict(found)}, and apart {Verdict(apart)}\n{said}")
        lost = max(lost, len(wanted - set(Verdict(found + apart).numbers)))
    return lost / FPS


control, *faults = together(*[(run, it) for it in ("control", "displaced", "killed")])
if control:
    sandbox.failed("the control lost video")
sandbox.verdict(any(faults), f"the recordings lack {faults} s that the origin received")
