"""Each origin has an encoder, and the venue's uplink slows for both. The first origin is killed; the uplink recovers.
The joined export repeats seconds at the change, and puts the match's start in a second file (P10, P132).
Control: no slow uplink."""
import glob
import os
import subprocess as sp
import sys

from _camera import AAC, FPS, H264, Link, Verdict, begin, clip, pair, pictures, sandbox, together

box = begin()
one, two = clip(box, "one.flv", 50), clip(box, "two.flv", 50, f"{H264.replace('veryfast', 'ultrafast')} {AAC}")


def run(share: float) -> int:
    a, b = pair(box, f"run{int(share * 100)}", "rtmp")
    links = Link(a.input_port), Link(b.input_port)
    a.encode("first", one, a.target(links[0].port))
    sandbox.wait_for(lambda: "An encoder connected" in box.said(a.name), 15)
    a.roll()
    a.until(0.3)
    b.encode("other", two, b.target(links[1].port))
    a.until(14)
    for link, file in zip(links, (one, two), strict=True):
        link.rate = share * os.path.getsize(file) / 50 if share < 1 else None
    a.until(30)
    box.stop(a.origin)
    a.until(30.3)
    links[1].rate = None
    a.until(46)
    box.stop(b.origin)
    found = []
    for nth, program in enumerate(sys.argv[1:]):
        out = box.path(f"x{a.name}-{nth}")
        command = [os.path.abspath(program), "export", a.name, b.name, "--output", out + ".ts"]
        done = sp.run(command, cwd=box.folder, capture_output=True, text=True)
        files = [Verdict(pictures(it)) for it in sorted(glob.glob(out + "*.ts"), reverse=True)]
        missing = set(range(40 * FPS)).difference(*(it.numbers for it in files))
        found.append(sum(it.repeated for it in files) + len(missing))
        print(f"uplink at {share:.0%}, {program}: {[str(it) for it in files]}")
        print(f"  exit {done.returncode}: {done.stderr.strip()}")
    return found[0]


control, *faults = together(*[(run, it) for it in (1, 0.6, 0.5, 0.4, 0.3)])
if control > 5:
    sandbox.failed("the control repeats")
sandbox.verdict(max(faults) > 1.5 * FPS, f"the export has up to {max(faults)} pictures twice in one file, or in none")
