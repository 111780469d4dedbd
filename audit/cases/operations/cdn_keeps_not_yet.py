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
    time.sleep(JUDGED_S + 1)
    plays = [sum(at < stalled + JUDGED_S for at in viewer.plays(stalled)) for viewer in viewers]
    copies = max(cache.copies.values())
    print(f"{name}: viewers played {min(plays)} to {max(plays)} generations; at most {copies} copies of one object")
    return min(plays)


rules = {
    "control": Rules(),
    "cloudfront": CLOUDFRONT,
    "cloudflare": dataclasses.replace(CLOUDFLARE, needs_user_agent=False),
    "fastly": FASTLY,
    "fastly-that-passes": FASTLY_THAT_PASSES,
}
plays = side_by_side(trial, {name: StandIn(it) for name, it in rules.items()})
# There are about six generations in a second.
if plays["control"] < 5 * JUDGED_S:
    failed("the control's viewers stood still")
lost = {name: round(JUDGED_S * (1 - count / plays["control"]), 1) for name, count in plays.items()}
verdict(max(lost.values()) > 2, f"seconds of video that the worst viewer lost: {lost}")
