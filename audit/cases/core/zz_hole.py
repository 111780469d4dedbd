"""At a takeover, HLS lacks video that was logged and that apps played (U5; P280, P281).

The origin is killed 1.7 s after a keyframe. The control is the ten seconds before that keyframe.
"""

import sys

from _cluster import Cluster, seal
from _record import frames_played, load

seal(120)
c = Cluster(sys.argv[1], 11, rates=(400,), cap=6000, budget=60000, hls=True, loss=0)
audience = c.homes(4, "swarm", (1000, 6000), "open cone") + c.homes(1, "tv", (3000, 3000), "cone", kind="television")
c.start_servers()
c.join(audience, 6, 4)
c.at(float(sys.argv[2]), c.fault, c["a"], "kill", 1000)
c.until(48)
r = load(c.finish())
apps = set().union(*(frames_played(r, it) for it in r.lives))
hls = {
    int(label[6:])
    for life in r.lives
    for it in life.requests
    if it.kind == "segment" and it.status == 200
    for label, _ in it.pictures
}
control, trigger = [len((apps - hls) & set(span)) / 25 for span in (range(500, 750), range(750, 1000))]
print(f"Played by apps and missing from HLS: {control} s before the takeover, and {trigger} s around it.")
print(sorted((apps-hls)&set(range(750,1000))), [f for f in sorted(hls) if f+1 not in hls or f-1 not in hls], [f for f in sorted(apps) if f+1 not in apps or f-1 not in apps])
