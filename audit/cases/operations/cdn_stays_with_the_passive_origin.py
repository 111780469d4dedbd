"""A CDN has the standby as its second origin. The first stops, and comes back to stand by.

If it answers for the other's objects with a status on which CloudFront cannot fail over, viewers who depend on the edge
lose the picture for good. The control fails over on 410 too.
"""

import dataclasses
import time

from cdn import CLOUDFRONT, HOST, PORTS, BehindCache, StandIn, audience, side_by_side
from rig import failed, sh, stop, verdict


def trial(name, cache):
    ports = [next(PORTS), next(PORTS)]

    def launch(nth, role):
        return BehindCache(f"{name}{nth}", cache, ports[nth], role, f"{HOST}:{ports[1 - nth]}")

    first = launch(0, "--standby")
    sh(f"mkdir -m 700 {name}1 && cp {name}0/key {name}1/")
    launch(1, "--standby-for")
    cache.start(first, ports)
    viewers = audience(first, 8)
    stop(first.process)
    time.sleep(10)
    launch(0, "--standby")
    returned = time.time()
    time.sleep(20)
    waits = [viewer.longest_wait(returned) for viewer in viewers]
    print(f"{name}: once the first origin was back, viewers got nothing for {waits} s")
    return max(waits)


control = dataclasses.replace(CLOUDFRONT, fails_over=(410, *CLOUDFRONT.fails_over))
waits = side_by_side(trial, {"control": StandIn(control), "cloudfront": StandIn(CLOUDFRONT)})
if waits["control"] > 2:
    failed("the control's viewers stood still")
verdict(waits["cloudfront"] > 2, f"the longest wait for video, of 20 s: {waits}")
