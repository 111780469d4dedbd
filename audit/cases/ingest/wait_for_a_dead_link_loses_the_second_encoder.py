"""An encoder is far behind on a thin link, a second is started at 36 s, and the thin link dies at 39 s. At 46 s the
second encoder is stopped, or the origin is. None of the 10 s that it delivered is recorded or played (operating.md,
"A backup encoder": it takes over when the other "has sent no picture for 1.5 s").
A second encoder of 16 Mbit/s, started at 28 s, loses video though nothing is stopped, since its reserve overflows.

Control: the second encoder goes on.
"""

import glob
import os

from _camera import AAC, FPS, H264, Link, Show, Verdict, begin, clip, exported, pictures, sandbox, together

box = begin()
match = clip(box, "match.flv", 64)
rich = clip(box, "rich.flv", 58, f"{H264.replace('400k', '16M')} -nal-hrd cbr {AAC}")


def run(name):
    show = Show(box, name, "rtmp")
    link = Link(show.input_port)
    show.roll()
    show.encode("late", match, show.target(link.port))
    show.until(4)
    link.rate = 0.5 * os.path.getsize(match) / 64
    file, start = (rich, 28) if name == "rich" else (match, 36)
    show.until(start)
    second = show.encode("second", file, start=start)
    show.until(39)
    link.rate = 0
    show.until(46)
    if name in ("encoder", "origin"):
        {"encoder": second, "origin": show.origin}[name].terminate()
    show.until(56)
    found = exported(show, "all.ts")[0]
    if name == "origin":  # The second encoder never went on air.
        found += [it for file in glob.glob(box.path("origin-all.off-air.ts")) for it in pictures(file)]
    saved = Verdict(found)
    print(f"{name}: the export has {saved}")
    return len(set(range(start * FPS, (start + 8) * FPS)) - set(saved.numbers)) / FPS


control, *faults = together(*[(run, it) for it in ("control", "encoder", "origin", "rich")])
if control:
    sandbox.failed("the control lost video")
sandbox.verdict(any(faults), f"of the second encoder's first 8 s, the recordings lack {faults}")
