"""Cloudflare challenges a request that has no User-Agent, and AWS WAF's core rules block it.

Apps and `swarmcast check` must send one. The control is a CDN with no such rule.
"""

import dataclasses
import time

from cdn import CLOUDFLARE, StandIn, broadcast, side_by_side
from rig import Viewer, check, failed, verdict

VIEWERS = 8


def trial(name, cache):
    origin = broadcast(name, cache)
    time.sleep(4)
    viewers = [Viewer(f"{name}-{nth}", origin.link, "--peers", "none") for nth in range(VIEWERS)]
    time.sleep(12)
    return sum(len(viewer.plays()) > 16 for viewer in viewers), check(origin.link)[1]["edge origin"]["outcome"]


control = dataclasses.replace(CLOUDFLARE, needs_user_agent=False)
results = side_by_side(trial, {"control": StandIn(control), "cloudflare": StandIn(CLOUDFLARE)})
if results["control"] != (VIEWERS, "ok"):
    failed(f"the control gave {results['control']}")
verdict(results["cloudflare"] != results["control"], f"apps that played, and what check says of the edge: {results}")
