"""A player keeps its lease through 25 s of silence (P520). Behind our nginx, 18 s loses it: here the edge is down
for that long. In the control it is down for 8 s.
"""

from _hls import clip, failed, together, verdict
from _places import full_edge, losers

FRAMES = clip(90)


def trial(name):
    site, feed, early, late = full_edge(name, FRAMES)
    if not (early and late):
        failed("the edge did not fill")
    feed.until(30)
    edge = site.process.pop("nginx")
    edge.terminate(), edge.wait()
    feed.until(37 if name == "control" else 47)
    site.nginx()
    feed.until(85)
    return losers(name, feed, early, late)


control, lost = together(lambda: trial("control"), lambda: trial("trial"))
if control:
    failed("the control lost places")
verdict(lost > 0, f"{lost} players have lost their places to newcomers")
