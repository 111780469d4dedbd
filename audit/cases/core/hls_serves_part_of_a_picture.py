"""The last HLS segment of a run can end with part of a picture, and numbers can change their segments (P280, P281).

At 3 Mbit/s most generations end within a picture. The origin is killed at 17.2 s. Later the one that broadcasts is cut
off, and returns while the other is paused. The control is the time before any fault.
"""

import re
import sys
import zlib

from _cluster import Cluster, seal
from _record import load
from _video import Video, pictures

seal(170)
c = Cluster(sys.argv[1], 12, rates=(3000,), cap=60000, budget=90000, hls=True, loss=0)
audience = c.homes(2, "swarm", (6000, 20000), "open cone")
audience += c.homes(2, "tv", (20000, 20000), "cone", kind="television")
c.start_servers()
c.join(audience, 6, 4)
c.until(17.2)
c.fault(c.active(), "kill", 4)
c.until(31)
first = c.active()
c.fault(first, "cut", 16)
c.until(41)
c.fault(c["b"] if first is c["a"] else c["a"], "pause", 17)
c.until(78)
r, faults, latest = load(c.finish()), set(), 0
source = Video(12, 0, 3000, c.videos[0].gop)
checksums = [zlib.crc32(pictures(source.next_frame())[0]) for _ in range(85 * 25)]
for life in r.lives:
    names, reached = {}, -1
    for it in (it for it in life.requests if it.status == 200):
        if it.kind == "playlist":
            listed = re.findall(r"(?m)^[^#\n].*", it.text)
            for number, name in enumerate(listed, int(re.search(r"MEDIA-SEQUENCE:(\d+)", it.text)[1])):
                if names.get(number, name) != name:
                    faults.add((round(it.got), "a number changed its segment"))
                names[number] = name
        for label, checksum in it.pictures if it.kind == "segment" else ():
            frame, latest = int(label[6:]), max(latest, it.got)
            if checksum != checksums[frame]:
                faults.add((round(it.got), f"picture {frame} is not whole"))
            if frame <= reached:
                faults.add((round(it.got), "video came twice"))
            reached = frame
print(f"Faults, by their seconds: {sorted(faults)}")
sys.exit(2 if latest < 70 or any(at < 17 for at, _ in faults) else int(bool(faults)))
