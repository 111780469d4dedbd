"""The standby's encoder stops, and comes back with no keyframes. The standby warns of nothing, and `check` passes it
(P74).

The control is the same feed with no stop before it.
"""

import time

from _common import check, failed, problems, verdict, wait_for
from _sellers import pair, start


def attempt(nth, stops):
    first, standby = pair(nth)
    start(first.configure(paid=False), standby.configure(paid=False))
    standby.origin.feeding = not stops
    time.sleep(12)
    standby.origin.has_keyframes, standby.origin.feeding = False, True
    wait_for(lambda: time.sleep(1) or any("keyframe" in it for it in standby.warnings()), 30)
    status, findings = check(first.origin.link)
    is_told = bool(status) or any("keyframe" in it for it in problems(findings))
    print(f"it stops: {stops}; the standby's warnings: {standby.warnings()}; check exits {status}", flush=True)
    first.kill(), standby.kill()
    return is_told


if not attempt(1, False):
    failed("the control was not reported")
is_told = attempt(2, True)
verdict(not is_told, f"the operator was told: {is_told}")
