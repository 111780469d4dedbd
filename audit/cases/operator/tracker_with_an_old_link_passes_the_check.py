"""A tracker whose link is from before the standby passes `check --strict`, and serves nobody after a takeover (P74,
P171).

That is what taking step 8 of the guide before step 6 gives. The control's tracker has the current link.
"""

import re
import time

from _site import (
    DATA,
    GUIDE,
    at,
    encoder,
    failed,
    faults,
    link,
    metrics,
    on_air,
    pair,
    set_up,
    verdict,
    wait_for,
    warnings,
    wipe,
)

set_up("live", "standby", "tracker")
STEP_8 = re.search(r"On \*\*the tracker\*\*:\s*```sh\n(.*?)```", GUIDE, re.S)[1]


def attempt(is_old):
    pair('tracker = ["tracker.test:443"]')
    given = link().split("?")[0] if is_old else link()
    at("tracker", f"echo '{given}' | install -D -m 600 /dev/stdin /etc/swarmcast/link")
    at(
        None,
        f"ssh root@live.test swarmcast tracker-key --data {DATA} --for tracker.test:443 |"
        " ssh root@tracker.test 'install -D -m 600 /dev/stdin /etc/swarmcast/tracker-key'",
    )
    at("tracker", STEP_8)
    encoder("live", "standby")
    if not wait_for(lambda: on_air() == ["live"] and metrics("live")["trackers"], 20):
        failed("the origin is not on air with its tracker")
    wait_for(lambda: not warnings("live") + warnings("standby"), 8)
    status, found = faults(link(), "--strict")
    warned = warnings("live") + warnings("standby")
    at("live", "systemctl stop swarmcast-origin")
    serves = bool(wait_for(lambda: time.sleep(0.5) or metrics("standby").get("trackers"), 15))
    print(
        f"old link: {is_old}; check exits {status} {found}; warnings {warned}; the tracker serves after the takeover:"
        f" {serves}"
    )
    at("tracker", "systemctl stop swarmcast-tracker")
    wipe("live", "standby")
    return bool(status or warned), serves


if attempt(False) != (False, True):
    failed("the control did not pass")
is_told, serves = attempt(True)
verdict(not is_told or not serves, f"the operator was told: {is_told}; the tracker outlasted the takeover: {serves}")
