"""A lone origin is paused for 47 s beside a full edge, which is longer than a silent player is remembered. Its HLS
players never stop asking, and must keep their places (P4, P247). The control kills the origin for as long.
"""

import signal

from _hls import clip, failed, together, verdict
from _places import full_edge, losers

FRAMES = clip(115)


def trial(name):
    site, feed, early, late = full_edge(name, FRAMES)
    if not (early and late):
        failed("the edge did not fill")
    feed.until(28)
    site.kill("A") if name == "control" else site.process["A"].send_signal(signal.SIGSTOP)
    feed.until(75)
    site.start("A") if name == "control" else site.process["A"].send_signal(signal.SIGCONT)
    feed.until(110)
    return losers(name, feed, early, late)


control, lost = together(lambda: trial("control"), lambda: trial("trial"))
if control:
    failed("the control lost places")
verdict(lost > 0, f"{lost} players have lost their places to newcomers")
