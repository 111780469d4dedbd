"""Parted origins give one HLS number to different video, so a player that goes back to the first gets a segment's
pictures twice (P10, P280, P281).

The origin is cut off for 19 s, and the standby takes over. That much is the control. The standby is killed just before
the origin returns. The players are _hls_player.py, which like any other asks only for numbers that it has not had.
"""

import sys

from _cluster import Cluster, seal
from _record import load

seal(150)
c = Cluster(sys.argv[1], 10, rates=(400,), cap=6000, budget=60000, hls=True, loss=0)
audience = c.homes(4, "swarm", (1000, 6000), "open cone") + c.homes(2, "tv", (3000, 3000), "cone", kind="television")
c.start_servers()
c.join(audience, 6, 4)
c.at(21, c.fault, c["a"], "cut", 19)
c.at(39.8, c.fault, c["b"], "kill", 1000)
c.until(60)
found, latest = [], []
for life in load(c.finish()).lives:
    got = [
        (it.got, int(label[6:]))
        for it in life.requests
        if it.kind == "segment" and it.status == 200
        for label, _ in it.pictures
    ]
    found += [
        (at, life.name, frame, before)
        for (_, before), (at, frame) in zip(got, got[1:], strict=False)
        if frame <= before
    ]
    latest += got[-1:]
for at, name, frame, before in found:
    print(f"{name} at {at:.1f} s: picture {frame} came after picture {before}")
control = [it for it in found if it[0] < 39.8]
print(f"Repeats at the takeover: {len(control)}. After the origin's return: {len(found) - len(control)}.")
sys.exit(2 if control or len(latest) < 2 or min(latest)[0] < 50 else int(bool(found)))
