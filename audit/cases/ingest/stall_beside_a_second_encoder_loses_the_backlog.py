"""An encoder is far behind on a thin link, and a second one is started "to lose nothing" (operating.md, "When the input
lags"). The thin link then stalls for 2 s. The late encoder goes on to deliver its whole backlog, but none is recorded.

Control: the link does not stall.
"""

import os

from _camera import FPS, Link, Show, Verdict, begin, clip, exported, sandbox, together

box = begin()
match = clip(box, "match.flv", 64)


def run(name, stalls):
    show = Show(box, name, "rtmp")
    link = Link(show.input_port)
    show.roll()
    show.encode("late", match, show.target(link.port))
    show.until(4)
    link.rate = 0.5 * os.path.getsize(match) / 64
    show.until(36)
    show.encode("second", match, start=36)
    show.until(39)
    link.rate = 0 if stalls else link.rate
    show.until(41)
    link.rate = None
    show.until(56)
    found, said = exported(show, "all.ts")
    saved = Verdict(found)
    print(f"{name}: the export has {saved}\n{said}")
    return len(set(range(50 * FPS)) - set(saved.numbers)) / FPS


control, fault = together((run, "control", False), (run, "stall", True))
if control > 0.5:
    sandbox.failed("the control lost video")
sandbox.verdict(fault > 2, f"{fault:.1f} s that the origin received are not in the recording")
