"""An edge that is back on an old cache serves that cache's playlist as the live one (P417, P281).

The cache is copied at 20 s. At 60 s the edge is killed, and returns on the copy, beside healthy origins. Twelve players
then ask at the same moment, as some of a large audience would. In the control it returns on its own cache.
"""

import re
import signal
import subprocess as sp
import sys

from _cluster import Cluster, seal
from _record import load

if len(sys.argv) == 2:
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("control", "fault")]
    control, fault = (it.wait() for it in runs)
    sys.exit(2 if control or fault not in (0, 1) else fault)

seal(300)
c = Cluster(sys.argv[1], 1, rates=(200,), budget=240000, hls=True, paid=True, loss=0, more=["--rewind", "1h"])
players = c.homes(12, "tv", (5000, 5000), "open", kind="television")
c.start_servers()
c.join(players, 8, 2)
c.at(20, c.snapshot, c["edge"])
c.at(60, c.fault, c["edge"], "kill-old" if sys.argv[2] == "fault" else "kill", 4.9)
for player in players:
    c.at(60.5, c.fault, player, "pause", 60)
c.until(66)
c.wait_for(lambda: not c["edge"].busy, 10), c.until(c.now() + 1.5)
for player in players:
    c.signal(player.life, signal.SIGCONT)
c.until(c.now() + 8)
r = load(c.finish())
back, served = [], 0
for life in r.lives:
    lists = [it.text for it in life.requests if it.kind == "playlist" and it.status == 200]
    ends = [int(re.search(r"MEDIA-SEQUENCE:(\d+)", it)[1]) + it.count("#EXTINF") for it in lists]
    back += [a - b for a, b in zip(ends, ends[1:], strict=False) if b < a]
    served += any(it.status == 200 and it.got > 66 for it in life.requests)
print(f"{sys.argv[2]}: playlists went back {len(back)} times, by at most {max(back, default=0)} segments")
sys.exit(2 if served < 12 else int(bool(back)))
