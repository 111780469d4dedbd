"""An HLS player on a full edge goes on from another address, as after a change from Wi-Fi to mobile data. It must
keep its place (P4, P247). In the control it keeps its address.
"""

from _hls import clip, failed, together, verdict
from _places import full_edge, losers

FRAMES = clip(90)


def trial(name):
    site, feed, early, late = full_edge(name, FRAMES)
    if not (early and late):
        failed("the edge did not fill")
    feed.until(30)
    if name == "trial":
        early[0].address = site.address(99)
    feed.until(85)
    return losers(name, feed, early, late)


control, lost = together(lambda: trial("control"), lambda: trial("trial"))
if control:
    failed("the control lost places")
verdict(lost > 0, f"{lost} players have lost their places to newcomers")
