"""A pair with --hls, --rewind and our nginx. The first server dies 6 s into a match, and the standby carries the rest.
After the end the first comes back, with a disk that is too full for copies (on this small one, under three eighths
free). Half a minute later, the operator makes room.

Copying stops "with the warning `not_copied`" under 1.5 GB, and under `serve` the copy finishes "by itself".
Control: it comes back with room.
"""

import os
import time

from _pair import encode, failed, path, pictures_in, sh, stop, verdict, wait_for
from _replay import EDGE, footage, replay, servers, start

first, standby = servers("100Mbit")
source = footage(30, 300)
os.mkdir(path(first.data))
sh(f"mount -t tmpfs -o size=400m tmpfs {first.data}")
start(first, standby)


def trial(name, filler):
    encoder = encode("encoder", first.add(name), file=source)
    first.await_state(name, "live")
    time.sleep(6)
    first.kill()
    time.sleep(14)
    standby.call("POST", f"streams/{name}/end")
    stop(encoder)
    time.sleep(3)
    held = lambda: [pictures_in(f"{it.data}/streams/{name}") for it in (first, standby)]  # noqa: E731
    sh(f"head -c {filler} /dev/zero > {first.data}/filler")
    first.start().ready()
    warned, end = set(), time.time() + 30
    while time.time() < end and len(set(held())) > 1:
        warned |= {it for server in (first, standby) for it in server.warnings() if "not_replicated" not in it}
        time.sleep(1)
    is_silent = len(set(held())) > 1 and not any("not_copied" in it for it in warned)
    lengths = replay(EDGE, name), replay(standby.address, name)
    print(
        f"{name}: pictures {held()}, warnings {sorted(warned)}, seconds of replay at the edge and the standby {lengths}"
    )
    os.remove(path(f"{first.data}/filler"))
    is_level = wait_for(lambda: time.sleep(2) or len(set(held())) == 1, 75)
    print(f"{name}: with room, pictures {held()}, replay {replay(EDGE, name)} s")
    faults = {
        "no warning": is_silent,
        "a short replay": lengths[0] != lengths[1],
        "no copy once there is room": not is_level,
    }
    return [it for it in faults if faults[it]]


if faults := trial("control", "0"):
    failed(f"the control had {faults}")
faults = trial("derby", "270M")
verdict(faults, ", ".join(faults) or "it warned, and caught up")
