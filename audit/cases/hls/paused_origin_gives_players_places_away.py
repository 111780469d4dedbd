"""The origin is paused for 20 s beside a full edge. HLS players, which never stop asking, must keep their places
(P4, P247, P520). The control kills the origin for as long.
"""

from _hls import clip, failed, together, verdict
from _places import full_edge, losers

FRAMES = clip(90)


def trial(name):
    site, feed, early, late = full_edge(name, FRAMES)
    if not (early and late):
        failed("the edge did not fill")
    feed.until(30)
    if name == "control":
        site.kill("A"), feed.until(50), site.start("A")
    else:
        site.process["A"].send_signal(19), feed.until(50), site.process["A"].send_signal(18)
    feed.until(85)
    return losers(name, feed, early, late)


control, lost = together(lambda: trial("control"), lambda: trial("trial"))
if control:
    failed("the control lost places")
verdict(lost > 0, f"{lost} players have lost their places to newcomers")
