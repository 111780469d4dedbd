"""The origin is paused for 22 s, and its standby takes over a full edge. 3 s after it has woken, the standby dies.
No HLS player that was watching may be told `full` (P4, P247). In the control the standby lives.
"""

import signal

from _hls import clip, failed, together, verdict
from _places import full_edge

FRAMES = clip(90)


def trial(name):
    site, feed, early, late = full_edge(name, FRAMES, pair=True)
    if not (early and late):
        failed("the edge did not fill")
    feed.until(28), site.process["A"].send_signal(signal.SIGSTOP)
    feed.until(50), site.process["A"].send_signal(signal.SIGCONT)
    feed.until(53)
    watching = [it for it in early + late if it.got[-1:] > [45]]
    if name == "trial":
        site.kill("B")
    feed.until(85)
    return sum(any(at > 53 and "full" in why for at, why in it.refused) for it in watching), len(watching)


(control, _), (refused, watching) = together(lambda: trial("control"), lambda: trial("trial"))
if control or not watching:
    failed("the control is not sound")
verdict(refused > 0, f"{refused} of {watching} players were told `full`")
