"""`check --strict` passes an origin that has stopped recording, though its `state` is to mean "and can record it"
(P74).

The data folder is a disk of 400 MB, which another program fills to within 35 MB. The control has room.
"""

import time

from _site import (
    DATA,
    at,
    configure,
    encoder,
    failed,
    faults,
    link,
    set_up,
    start,
    verdict,
    wait_for,
    warnings,
)

set_up("live")
at("live", f"mkdir {DATA}; mount -t tmpfs -o size=400m,mode=700 tmpfs {DATA}")
configure("live")
start("live")
encoder("live")
time.sleep(5)
control = faults(link())
if control[0] or "not_recording" in warnings("live"):
    failed(f"the control did not pass: {control} {warnings('live')}")
at("live", f"fallocate -l $(( $(df --output=avail -B1 {DATA} | tail -1) - 35000000 )) {DATA}/other")
if not wait_for(lambda: "not_recording" in warnings("live"), 40):
    failed(f"it went on recording: {warnings('live')}")


def saved():
    return int(at("live", f"du -sb {DATA}/input").split()[0])


before = saved()
status, found = faults(link(), "--strict")
print(f"the origin warns {warnings('live')}, and saved {saved() - before} bytes of input during the check")
verdict(status == 0, f"check --strict exits with {status}: {found or 'nothing found'}")
