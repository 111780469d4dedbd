"""`watch --output FILE --events - | READER`: once the reader stops, as `less` does, FILE gets nothing more.
The program still ends with "0 skipped" and status 0. P6, P11, P22.

The control's events are read. A fix passes if the file is whole, or if `watch` admits the loss.
"""

import os
import subprocess as sp
import time

from _common import BINARY, Origin, failed, notes, path, spawn, verdict, wait_for

o = Origin("origin", "--cap", "30Mbit", "--listen", "11.1.0.1:7350", kbit=4000)
time.sleep(2)


def watch(name, host, events):
    return spawn(
        name,
        [
            BINARY,
            "watch",
            o.link,
            "--no-port-mapping",
            "--listen",
            f"11.{host}.0.1:0",
            "--output",
            name + ".ts",
            "--events",
            "-",
        ],
        stdout=events,
    )


viewers = {"control": watch("control", 20, sp.DEVNULL), "stalled": watch("stalled", 21, sp.PIPE)}
time.sleep(45)
o.ending = True
wait_for(lambda: all(it.poll() is not None for it in viewers.values()), 25)
sizes = {name: os.path.getsize(path(name + ".ts")) for name in viewers}
for name, process in viewers.items():
    print(f"{name}: {sizes[name]} bytes, status {process.poll()}, said: {notes(name)[1:]}")
if sizes["control"] < 18e6 or viewers["control"].poll() != 0:
    failed("the control did not record the broadcast")
claims_all = viewers["stalled"].poll() == 0 and ", 0 skipped" in notes("stalled")[-1]
share = sizes["stalled"] / sizes["control"]
verdict(
    share < 0.9 and claims_all,
    f"with its events unread, the file has {share:.0%} of the control's; it claims no skip: {claims_all}",
)
