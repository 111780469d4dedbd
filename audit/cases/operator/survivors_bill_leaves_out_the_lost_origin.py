"""Once one origin of a pair is lost, `report` of the other's folder gives only that one's share, and does not say so
(P516).

The folder has both shares. The control is a match in which the same viewers watch as long, and the survivor is on air
throughout."""

import json
import time

from _site import DATA, Viewer, at, encoder, failed, link, metrics, on_air, pair, set_up, verdict, wait_for, wipe

VIEWERS, BEFORE, AFTER = 4, 40, 10


def match(lost, survivor):
    pair()
    encoder("live", "standby")
    if not wait_for(lambda: on_air() == ["live"], 20):
        failed("the first origin is not on air")
    viewers = [Viewer(f"{lost}-{nth}", link()) for nth in range(VIEWERS)]
    time.sleep(BEFORE)
    at(
        lost,
        f"touch /run/swarmcast-origin.stopping; kill -9 $(cat /run/swarmcast-origin.pid); sleep 0.5; rm -rf {DATA}",
    )
    time.sleep(AFTER)
    truth = sum(it.plays()[-1] - it.plays()[0] for it in viewers)
    billed = 3600 * json.loads(at(survivor, f"swarmcast report {DATA} --json"))["viewer_hours"]
    twice = 3600 * json.loads(at(survivor, f"swarmcast report {DATA} {DATA} --json"))["viewer_hours"]
    shown = 3600 * metrics(survivor)["bill_viewer_hours"]
    print(
        f"{lost} is lost: watched {truth:.0f} s, report {billed:.0f} s, dashboard {shown:.0f} s, report of the folder"
        f" named twice {twice:.0f} s"
    )
    wipe("live", "standby")
    return min(billed, shown) / truth


set_up("live", "standby")
if match("standby", "live") < 0.8:
    failed("the control's bill is short")
share = match("live", "standby")
verdict(share < 0.8, f"the lower of the survivor's report and dashboard has {share:.0%} of the viewer-hours")
