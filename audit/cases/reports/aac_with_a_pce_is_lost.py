"""AAC whose layout is in a program config element (PCE) must be heard by a latecomer, and in the export.

ffmpeg writes one for 2.1, 4.1, quad and 5.1(side), which is what AC-3 decodes to. Control: plain 5.1.
"""

import subprocess as sp
import time

from _feeds import Origin, begin, clip, sandbox, together

box = begin()


def heard(path):
    """The seconds of sound that ffmpeg can decode."""
    argv = ["ffmpeg", "-v", "quiet", "-i", path, *"-map 0:a:0 -ac 1 -ar 8000 -f s16le -".split()]
    return len(sp.run(argv, capture_output=True).stdout) / 16000


def run(name, layout):
    source = clip(box, name + ".flv", 14, f"-af aformat=channel_layouts={layout} -c:a aac")
    origin = Origin(box, name, end_after=2)
    origin.encoder(source, origin.rtmp)
    time.sleep(7)
    box.watch(name + "-late", origin.link)
    origin.master(is_ended=True)
    path, status, _ = origin.export("all.mp4")
    late, exported = heard(box.path(name + "-late.ts")), heard(path)
    print(f"{layout}: of {heard(source):.0f} s, a latecomer hears {late:.0f} and the export has {exported:.0f}", end="")
    print(f" (exit {status})")
    return late > 3 and exported > 13


control, *triggers = together(lambda: run("a", "5.1"), lambda: run("b", "5.1(side)"), lambda: run("c", "4.1"))
if not control:
    sandbox.failed("the control lost sound")
sandbox.verdict(not all(triggers), "whether AAC with a PCE is lost")
