"""K1027. An origin that is rebooted with its clock set back plays part of its file again (P10, P142).

The origin is killed at 20 s. It comes back with another boot id, and by libfaketime with its clock 15 s behind.
In the control the clock is right.
"""

import glob
import uuid
from pathlib import Path

from _camera import Show, begin, clip, sandbox, sp, together

box = begin()
match = clip(box, "match.ts", 50, size="160x96")
library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or sandbox.failed("it needs libfaketime")
shows = [Show(box, name, match) for name in ("right", "behind")]
viewers = [it.watch() for it in shows]
shows[0].until(20)
box.stop(*[it.origin for it in shows])
Path(box.path("boot")).write_text(f"{uuid.uuid4()}\n")
sp.run(["mount", "--bind", box.path("boot"), "/proc/sys/kernel/random/boot_id"], check=True)  # In our namespace.


def run(show, viewer, behind):
    clock = {"LD_PRELOAD": library[0], "FAKETIME": f"-{behind}s", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    box.spawn(show.name, [box.program, "origin", "--data", show.name, *show.flags], clock)
    show.until(36)
    played = viewer.judge()
    print(f"{show.name}: played {played}")
    return played


control, trigger = together((run, shows[0], viewers[0], 0), (run, shows[1], viewers[1], 15))
if control.backward or max(control.numbers, default=0) < 700:
    sandbox.failed("the control is not sound")
sandbox.verdict(trigger.backward, f"{trigger.repeated} pictures were played twice")
