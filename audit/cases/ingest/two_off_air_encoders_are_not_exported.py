"""Two encoders are saved off air at once. Their records alternate, and export can read neither.

Control: one encoder is off air.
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
    link.rate = 0.2 * os.path.getsize(match) / 40
    show.until(18)
    show.encode("second", match, start=18)
    if name == "two":
        show.encode("third", match, show.target(is_backup=True), start=18)
    show.until(30)
    show.origin.terminate()
    show.origin.wait(20)
    lost = 0
    for kind in "ts", "mp4":
        done = box.run("export", name, "--output", f"{name}.{kind}", text=True)
        found = [it for file in sorted(glob.glob(box.path(f"{name}.*{kind}"))) for it in pictures(file)]
        print(f"{name} {kind}: exit {done.returncode}, {Verdict(found)}\n{done.stderr[:900]}")
        lost = max(lost, len(set(range(18 * FPS, 28 * FPS)) - set(Verdict(found).numbers)))
    print(name, "--raw --input 128:", Verdict(pictures(show.export("raw.flv", "--raw", "--input", "128")[0])))
    return lost / FPS


control, fault = together((run, "one"), (run, "two"))
if control:
    sandbox.failed(f"the control lost {control} s")
sandbox.verdict(fault, f"the exports lack {fault} s of 10 s that were saved twice")
