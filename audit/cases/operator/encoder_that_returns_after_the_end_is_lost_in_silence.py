"""An origin that serves the replay takes a returning encoder's key, drops its video, and tells nobody (P74, P78, P131).

The guide's `rewind` and `end-after`, and a half-time that is longer than `end-after`. The control's is shorter.
The second half must be recorded, and played to a newcomer. So it must by a pair that restarts at half-time, and which
must still say that the first half is over.
"""

import json
import time

from _site import (
    at,
    configure,
    encoder,
    failed,
    link,
    obs,
    pair,
    plays,
    seconds_exported,
    set_up,
    start,
    stop,
    verdict,
    wipe,
)

HALF, SETTINGS = 12, ('rewind = "3h"', "end-after = 10")


def match(half_time, machines=("live",), restarts=False):
    """Returns what is wrong."""
    if len(machines) > 1:
        pair(*SETTINGS)
    else:
        configure("live", *SETTINGS)
        start("live")
    _, first = encoder(*machines)
    time.sleep(HALF)
    stop(first)
    time.sleep(half_time)
    faults = []
    for it in machines * restarts:
        start(it, "restart")
        time.sleep(2)
        if (state := json.loads(at(it, f"curl -s https://{it}.test/status"))["state"]) != "over":
            faults.append(f"{it} says {state} after a restart")
    obs(begin=60)
    began = time.time()
    if not plays(link(), 10):
        faults.append("the second half is not played")
    time.sleep(began + HALF - time.time())
    exported = {it: seconds_exported(it) for it in machines}
    faults += [f"{it} exports {seconds:.1f} s" for it, seconds in exported.items() if seconds < 1.7 * HALF]
    print(f"a half-time of {half_time} s: exported {exported} of {2 * HALF} s; {faults}")
    wipe(*machines)
    return faults


set_up("live", "standby")
if match(half_time=4):
    failed("the control lost video")
faults = match(half_time=20) + match(30, ("live", "standby")) + match(30, ("live", "standby"), restarts=True)
verdict(faults, "; ".join(faults) or "the second half was recorded and played")
