"""The encoder on air is up to 5 s behind. A second one sends from 14 s, and the origin is stopped at 17.5 s. Nothing
that the second sent is saved, though the first never got that far.

Control: the first is prompt.
"""

import glob
import os

from _camera import FPS, Link, Show, Verdict, begin, clip, pictures, sandbox, together

box = begin()
match = clip(box, "match.flv", 40)


def run(name: str) -> float:
    show = Show(box, name, "rtmp")
    link = Link(show.input_port)
    show.encode("first", match, show.target(link.port))
    sandbox.wait_for(lambda: "An encoder connected" in box.said(name), 15)
    show.roll()
    show.until(5)
    link.rate = 0.6 * os.path.getsize(match) / 40 if name == "behind" else None
    show.until(14)
    show.encode("second", match, start=14)
    show.until(17.5)
    show.origin.terminate()
    show.origin.wait(20)
    show.export("all.ts")
    found = Verdict([it for file in sorted(glob.glob(box.path(f"{name}-all*"))) for it in pictures(file)])
    print(f"{name}: {found}")
    return len(set(range(16 * FPS)) - set(range(10 * FPS, 14 * FPS)) - set(found.numbers)) / FPS


control, fault = together((run, "prompt"), (run, "behind"))
if control:
    sandbox.failed("the control lost video")
sandbox.verdict(fault, f"the exports lack {fault} s that the origin received")
