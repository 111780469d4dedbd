"""An origin that serves the replay takes a returning encoder's key, drops its video, and tells nobody (P74, P78, P131).

The guide's `rewind` and `end-after`, and a half-time that is longer than `end-after`. The control's is shorter.
It passes if the second half is recorded, or if the origin says or warns of anything once the encoder is back.
"""

import time

from _site import (
    configure,
    encoder,
    failed,
    log,
    notes,
    obs,
    said,
    seconds_exported,
    set_up,
    start,
    stop,
    verdict,
    warnings,
    wipe,
)

HALF = 12


def match(half_time):
    configure("live", 'rewind = "3h"', "end-after = 10")
    start("live")
    _, first = encoder("live")
    time.sleep(HALF)
    stop(first)
    time.sleep(half_time)
    mark, sent = len(log("live")), len(said("send"))
    second = obs(begin=60)
    time.sleep(HALF)
    told = [it for it in notes("live", mark) if "has passed" not in it] + warnings("live")
    accepted = said("send")[sent:].count("Sending to")
    result = seconds_exported("live"), told, accepted, second.poll() is None
    wipe("live")
    return result


set_up("live")
control = match(half_time=4)
print("control: {:.1f} s exported, and the origin said {}".format(*control[:2]))
if control[0] < 1.7 * HALF:
    failed("the control lost video")
exported, told, accepted, is_running = match(half_time=20)
print(f"the encoder saw no error: {is_running}; `send` said 'Sending to' {accepted} times; the origin said {told}")
verdict(
    exported < 1.7 * HALF and not told,
    f"{exported:.1f} s of {2 * HALF} were recorded, and the origin gave {len(told)} notes or warnings",
)
