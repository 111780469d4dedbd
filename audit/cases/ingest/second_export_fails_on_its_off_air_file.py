"""A second export of two live folders fails on its off-air file.

Control: one folder.
"""

import glob
import os

from _camera import Link, Verdict, begin, clip, pair, pictures, sandbox

box = begin()
match = clip(box, "match.flv", 44)


def export(label: str, out: str, *a: str) -> int:
    done = box.run("export", *a, "--output", out, text=True)
    print(
        label,
        "exit",
        done.returncode,
        {os.path.basename(f): str(Verdict(pictures(f))) for f in glob.glob(box.path(out.split(".")[0] + ".*"))},
        done.stderr[-500:],
    )
    return done.returncode


def two() -> tuple[int, int]:
    a, b = pair(box, "p", "rtmp")
    links = [Link(it.input_port) for it in (a, b)]
    for show, link in zip((a, b), links, strict=False):
        show.encode("e1", match, show.target(link.port))
    a.roll()
    a.until(5)
    for link in links:
        link.rate = 0.2 * os.path.getsize(match) / 44
    a.until(18)
    for show in a, b:
        show.encode("e2", match, start=18)
    for t in 24, 32:
        a.until(t)
        codes = export(f"lone {t}", "xl.ts", a.name), export(f"pair {t}", "xp.ts", a.name, b.name)
    export("raw", "xr.flv", a.name, "--raw")
    return codes


control, fault = two()
if control:
    sandbox.failed("the control'show export failed")
sandbox.verdict(fault, f"the second export of the pair exited with {fault}")
