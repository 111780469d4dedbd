"""The standby is paused. Just before it wakes, the origin dies and returns on an empty disk. Behind nginx, the playlist
then went back and gave its numbers again (P281, P406).

It depends on the phase, so eight lengths of pause are tried. In the control, the standby wakes 3 s before the death.
"""

import re
import subprocess as sp
import sys

from _cluster import Cluster, seal
from _record import load

if len(sys.argv) == 2:
    plans = ["10,3"] + [f"{9 + n * 0.25},-0.9" for n in range(8)]
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in plans]
    control, *faults = (it.wait() for it in runs)
    sys.exit(2 if control or set(faults) - {0, 1} else max(faults))

seal(200)
length, lead = map(float, sys.argv[2].split(","))
c = Cluster(sys.argv[1], 1, (200,), 24000, budget=240000, trackers=2, hls=True, paid=True, loss=0)
apps, players = c.homes(1, "app", (5000, 5000), "open"), c.homes(3, "tv", (5000, 5000), "open", kind="television")
c.start_servers()
c.join(apps + players, 4, 4)
c.at(36 - length, c.fault, c["b"], "pause", length)
c.at(36 + lead, c.fault, c["a"], "kill-empty", 0.5)
c.until(52)
back, r = [], load(c.finish())
for life in r.lives:
    lists = [it.text for it in life.requests if it.kind == "playlist" and it.status == 200]
    ends = [int(re.search(r"MEDIA-SEQUENCE:(\d+)", it)[1]) + it.count("#EXTINF") for it in lists]
    back += [a - b for a, b in zip(ends, ends[1:], strict=False) if b < a]
shown = [int(label[6:]) for life in r.lives for it in life.requests for label, _ in getattr(it, "pictures", [])]
print(f"paused {length} s, killed at {lead:+} s: playlists went back by {back}; video reached {max(shown) / 25} s")
sys.exit(int(bool(back)))
