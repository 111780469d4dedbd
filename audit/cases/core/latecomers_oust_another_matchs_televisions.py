"""Under `serve` with trackers, televisions on a full edge are told `full` in mid-play once latecomers wait (P247).

Three matches share a budget of 16 Mbit/s. Eighteen televisions come, and then six apps with no peers. Nothing fails.
"""

import os
import sys

from _cluster import seal
from _matches import Matches

seal(170)
c = Matches(sys.argv[1], 1, cap=30000, budget=16000, trackers=2, loss=0, gop=25, hls=True)
c.start_servers()
matches = [c.match("derby", 400), c.match("league", 400), c.match("cup", 300)]
televisions = [it for _ in range(6) for match in matches for it in c.audience(match, 1, "tv")]
latecomers, zero = [it for match in matches for it in c.audience(match, 2, "alone")], c.now()
c.join(c.of("encoder"), zero, 0), c.join(televisions, zero + 6, 8), c.join(latecomers, zero + 22, 5)
c.until(zero + 75)
played = [it for it in televisions if c.plays(it)]
assert len(played) >= 10, len(played)
lost = sum(
    any(row["kind"] != "master" and row.get("text", "").startswith("full") for row in c.rows(it, "hls"))
    for it in played
)
print(f"{lost} of {len(played)} televisions were told `full` in mid-play", flush=True)
os._exit(int(lost > 0))
