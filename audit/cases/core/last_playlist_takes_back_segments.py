"""If the origins are parted one way as the match ends, the last playlist takes back segments that it had listed (P281).

The second origin broadcasts, and nothing of it reaches the first from 3 s before the end until 9 s after.
In the control they are not parted.
"""

import re
import subprocess as sp
import sys

from _cluster import Cluster, seal
from _record import load

if len(sys.argv) == 2:
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("control", "fault")]
    control, fault = (it.wait() for it in runs)
    sys.exit(2 if control or fault not in (0, 1) else fault)

seal(300)
more = ["--rewind", "1h"]
c = Cluster(sys.argv[1], 1, (400,), 24000, budget=240000, trackers=2, hls=True, paid=True, loss=0, more=more)
apps, players = c.homes(4, "app", (5000, 5000), "open"), c.homes(3, "tv", (5000, 5000), "open", kind="television")
c.start_servers()
c.join(apps + players, 4, 4)
c.at(10, c.fault, c["a"], "kill", 4)
sys.argv[2] == "fault" and c.at(27.1, c.fault, c["b"], "mute", 12, [c["a"]])
c.until(30), c.end_input(), c.until(50)
r, back = load(c.finish()), []
for life in r.lives:
    lists = [it.text for it in life.requests if it.kind == "playlist" and it.status == 200]
    ends = [int(re.search(r"MEDIA-SEQUENCE:(\d+)", it)[1]) + it.count("#EXTINF") for it in lists]
    back += [a - b for a, b in zip(ends, ends[1:], strict=False) if b < a]
print(f"{sys.argv[2]}: playlists went back {len(back)} times, by at most {max(back, default=0)} segments")
sys.exit(int(bool(back)))
