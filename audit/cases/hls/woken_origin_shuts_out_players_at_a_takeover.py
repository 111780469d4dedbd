"""The origin is paused for 38 s, and its standby takes over a full edge. 14 s after it has woken, the standby dies. The
HLS players must go on, but most are told `full` beside an idle edge (P4, P247). In the control it is killed and
started again, in place of the pause. WATCH=SECONDS follows them for longer.
"""

import os
import signal

from _hls import clip, failed, together, verdict
from _places import full_edge, losers

END = 80 + int(os.environ.get("WATCH", "55"))
FRAMES = clip(END + 5)


def trial(name):
    site, feed, early, late = full_edge(name, FRAMES, pair=True)
    if not (early and late):
        failed("the edge did not fill")
    feed.until(28)
    site.kill("A") if name == "control" else site.process["A"].send_signal(signal.SIGSTOP)
    feed.until(66)
    site.start("A") if name == "control" else site.process["A"].send_signal(signal.SIGCONT)
    feed.until(80)
    site.kill("B")
    feed.until(END)
    losers(name, feed, early, late)
    playing = [sum(any(t < at < t + 5 for at in it.got) for it in early + late) for t in range(75, END, 5)]
    print(f"{name}: playing in each 5 s from 75 s: {playing}")
    return len(early) - playing[-1]


control, empty = together(lambda: trial("control"), lambda: trial("trial"))
if control > 0:
    failed("the control lost places")
verdict(empty > 0, f"{max(empty, 0)} fewer play than before the faults")
