"""A lone origin that returns on an old disk gives HLS numbers out again for other video, and players stand still (P281,
P406).

It is killed and started again twice: on its own disk, which is the control, and on a copy that is 30 s old.
The player is _hls_player.py, which like any other asks only for numbers that it has not had.
"""

import re
import sys

from _cluster import Cluster, seal
from _record import load

seal(200)
c = Cluster(sys.argv[1], 7, rates=(400,), cap=6000, budget=60000, standby=False, hls=True, loss=0)
tv = c.homes(1, "tv", (3000, 3000), "cone", kind="television")
c.start_servers()
c.join(tv, 9, 0)
c.at(21, c.fault, c["a"], "kill", 0.5)
c.at(35, c.snapshot, c["a"])
c.at(65, c.fault, c["a"], "kill-old", 0.5)
c.until(105)
requests, figures = next(it.requests for it in load(c.finish()).lives if it.requests), []
for disk, start, end in [("its own", 12, 50), ("an old", 50, 105)]:
    names = {}
    for it in requests:
        if it.kind == "playlist" and it.status == 200 and start < it.got < end:
            for number, name in enumerate(
                re.findall(r"(?m)^[^#\n].*", it.text), int(re.search(r"MEDIA-SEQUENCE:(\d+)", it.text)[1])
            ):
                names.setdefault(number, set()).add(name)
    times = [
        start,
        *(it.got for it in requests if it.kind == "segment" and it.status == 200 and start < it.got < end),
        end,
    ]
    reissued, wait = (
        sum(len(it) > 1 for it in names.values()),
        max(b - a for a, b in zip(times, times[1:], strict=False)),
    )
    print(
        f"On {disk} disk: {reissued} numbers were given to two segments, and the player got no video for {wait:.1f} s."
    )
    figures.append(reissued or wait > 10)
sys.exit(2 if figures[0] else int(bool(figures[1])))
