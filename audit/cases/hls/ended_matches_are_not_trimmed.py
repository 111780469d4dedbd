"""A live match stops being recorded while an ended one holds its video twice (known issue 1541; P131).

The disk has room for two inputs of 20 s, but not for a log as well. In the control both belong to one match.
"""

import atexit
import time
from pathlib import Path

from _hls import BINARY, Site, clip, failed, frames_in, lacking, path, sh, spans, together, verdict

clip(20, kbit=2000, size="320x180")


def trial(name, is_another_match):
    site = Site(name, pair=False, edge=False, command="serve")
    sh(f"mkdir {site.data('A')} && mount -t tmpfs -o size=16000000 tmpfs {site.data('A')}")
    atexit.register(sh, f"umount --lazy {site.data('A')}")
    site.start("A")
    time.sleep(2)
    match = site.stream("add derby")
    site.publish(match).wait(60)
    time.sleep(2)
    if is_another_match:
        site.stream("end derby")
        match = site.stream("add cup")
    time.sleep(10)
    site.publish(match).wait(60)
    time.sleep(2)
    sh(f"{BINARY} export {match['recording']} --output {name}.ts")
    frames = frames_in(Path(path(f"{name}.ts")).read_bytes())
    print(f"{name}: the last match's export has {spans(frames)}")
    return lacking(frames if is_another_match else frames[500:], 1, 19)


control, missing = together(lambda: trial("one", False), lambda: trial("two", True))
if control:
    failed("the control's recording is not whole")
verdict(missing, f"the second match's recording lacks {missing:.1f} s")
