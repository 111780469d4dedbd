"""The origin's uplink falls to 1.1 or 1.6 copies of the stream, and the standby takes far longer than 4 s to take over.

The origins are joined by a private network, so their heartbeats are not lost with the video. In the control they are
not, and the loss of heartbeats brings the takeover at once.
"""

import math
import sys

from _ailing import WEAK_CROWD, by_second, sandbox, share, trials

FAULT, LENGTH = 15, 63


def choked(kbps, private_link):
    return WEAK_CROWD | dict(length=LENGTH, private_link=private_link, faults=[["slow_uplink", FAULT, LENGTH, kbps, 0]])


results = trials(sys.argv[1], choked(700, False), choked(800, True), choked(1_100, True))
for result in results:
    print(f"per cent of pictures by the second from the fault: {by_second(result, FAULT)}")
control, *waits = (
    min((at for at, side, line in it["said"] if side == 1 and "is now broadcasting" in line), default=math.inf) - FAULT
    for it in results
)
if not 0 < control < 8:
    sandbox.failed(f"the control took over after {control:.1f} s")
figures = " and ".join(
    f"{wait:.1f} s ({share(it, FAULT, LENGTH - 8):.0%} played)" for wait, it in zip(waits, results[1:], strict=False)
)
sandbox.verdict(max(waits) > 8, f"the control took over after {control:.1f} s, and the others after {figures}")
