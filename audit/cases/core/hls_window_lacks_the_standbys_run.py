"""The HLS window never gets back what the standby broadcast, if the origin returns while that is away (P251, P266).

The origin is down from 20 to 42 s, and the standby from 40 to 52 s. No disk is lost. At 100 s a newcomer's playlist
should have the whole match. In the control the standby is left alone.
"""

import subprocess as sp
import sys
from typing import Any

from _cluster import seal
from _feeds import FeedCluster
from _record import frames_played, load
from _video import FPS

if len(sys.argv) == 2:
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("control", "fault")]
    control, fault = (it.wait() for it in runs)
    sys.exit(2 if control or fault not in (0, 1) else fault)


def frames(life: Any) -> set[int]:
    return {int(label[6:]) for it in life.requests for label, _ in getattr(it, "pictures", [])}


seal(300)
is_fault, more = sys.argv[2] == "fault", ["--rewind", "1h"]
c = FeedCluster(sys.argv[1], 1, (200,), 24000, budget=240000, trackers=0, hls=True, paid=True, loss=0, more=more)
apps, (early, late) = c.homes(2, "app", (5000, 5000), "open"), c.homes(2, "tv", (5000, 5000), "open", kind="television")
c.start_servers()
c.join([*apps, early], 4, 4), c.join([late], 100, 0)
c.at(20, c.fault, c["a"], "kill", 22)
is_fault and c.at(40, c.fault, c["b"], "kill", 12)
c.until(110)
r = load(c.finish())
lives = {it.node.name: it for it in r.lives}
aired = frames_played(r, lives[apps[0].name]) & frames(lives[early.name])
lists = [it.text for it in lives[late.name].requests if it.kind == "playlist" and it.status == 200]
if not lists or not aired >= set(range(26 * FPS, 34 * FPS)):
    sys.exit(2)
listed = sum(float(it[8:-1]) for it in lists[-1].split() if it.startswith("#EXTINF"))
played = len(frames_played(r, lives[apps[0].name])) / FPS
print(f"{sys.argv[2]}: an app has played {played:.0f} s, and a newcomer's playlist has {listed:.0f} s")
print(f"It lacks {max(0, played - listed):.0f} s.")
sys.exit(int(listed < played - 8))
