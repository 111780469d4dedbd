"""An HLS player on a full edge is at another address for 4 s, as when Wi-Fi drops for a moment, and then is back at its
own. It must keep its place (P4, P247). In the control it keeps its address.
"""

from _hls import clip, failed, together, verdict
from _places import full_edge, losers

FRAMES = clip(115)


def trial(name):
    site, feed, early, late = full_edge(name, FRAMES)
    if not (early and late):
        failed("the edge did not fill")
    feed.until(30)
    home = early[0].address
    if name == "trial":
        early[0].address = site.address(99)
    feed.until(34)
    early[0].address = home
    feed.until(110)
    print(f"{name}: its last segment came at {early[0].got[-1]:.0f} s")
    return losers(name, feed, early, late)


control, lost = together(lambda: trial("control"), lambda: trial("trial"))
if control:
    failed("the control lost places")
verdict(lost > 0, f"{lost} players have lost their places to newcomers")
