"""The encoder's link stalls for 2.6 s, so the origin answers that an object has not been made yet.

CloudFront keeps a 404 for ten seconds whatever its headers, and Fastly keeps one in spite of `no-store`. Nobody then
gets that object in time. The control keeps no error.
"""

import dataclasses
import time

from cdn import CLOUDFLARE, CLOUDFRONT, FASTLY, FASTLY_THAT_PASSES, Rules, StandIn, audience, broadcast, side_by_side
from rig import failed, verdict

JUDGED_S = 24


def trial(name, cache):
    origin = broadcast(name, cache)
    viewers = audience(origin, 12)
    stalled = time.time()
    origin.stall(2.6)
    time.sleep(JUDGED_S)
    skipped, behind = 0, 0
    for viewer in viewers:
        events = [it for it in viewer.events() if it["unix_ms"] / 1000 > stalled - 2]
        last = [it for it in events if it["event"] == "played"][-1]
        skipped = max(skipped, sum(it["event"] != "played" for it in events))
        behind = max(behind, time.time() - (last["unix_ms"] - last["delay_ms"]) / 1000)
    print(f"{name}: the origin sent at most {max(cache.copies.values())} copies of one object")
    return skipped, round(behind, 1)


rules = {
    "control": Rules(),
    "cloudfront": CLOUDFRONT,
    "cloudflare": dataclasses.replace(CLOUDFLARE, needs_user_agent=False),
    "fastly": FASTLY,
    "fastly-that-passes": FASTLY_THAT_PASSES,
}
results = side_by_side(trial, {name: StandIn(it) for name, it in rules.items()})
control_skipped, control_behind = results["control"]
if control_skipped or control_behind > 4:
    failed(f"the control gave {results['control']}")
is_there = any(skipped or behind > control_behind + 2 for skipped, behind in results.values())
verdict(is_there, f"the worst viewer's skips, and its seconds behind at the end: {results}")
