"""The encoder's link stalls for 4 s, and then catches up. Needs varnish and nginx.

Meanwhile the origin's answers cannot be kept, so Varnish stops merging requests for those objects. If each of 40
viewers then takes its own copy from the cap, they never recover. In the control, Varnish is told to go on merging.
"""

import os
import statistics
import time

from cdn import Nginx, Varnish, audience, broadcast, side_by_side
from rig import failed, verdict

VIEWERS = int(os.environ.get("VIEWERS", 40))
MERGE = """sub vcl_backend_response {
    if (beresp.status >= 400) { set beresp.ttl = 50ms; set beresp.grace = 0s; return (deliver); } }"""


def trial(name, cache):
    origin = broadcast(name, cache, cap="12Mbit")
    viewers = audience(origin, VIEWERS)
    stalled = time.time()
    origin.stall(4)
    time.sleep(30)
    waits = sorted(viewer.longest_wait(stalled) for viewer in viewers)
    print(f"{name}: viewers got nothing for {waits[0]} to {waits[-1]} s")
    return round(statistics.median(waits), 1)


waits = side_by_side(trial, {"control": Varnish(MERGE), "varnish": Varnish(), "our-nginx": Nginx()})
if waits["control"] >= 6:
    failed("the control's viewers stood still")
verdict(max(waits.values()) > waits["control"] + 2, f"seconds without video for the median viewer: {waits}")
