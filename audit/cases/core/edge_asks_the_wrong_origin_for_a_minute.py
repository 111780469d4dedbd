"""After one timeout, nginx asks the origin that does not sign an object first, for a minute (P52, P508).

If the two are parted, that one answers 409, and the edge serves nothing. The edge is cut off for 3 s. The control is
the time before that.
"""

import sys

from _cluster import Cluster, seal
from _record import load

seal(120)
c = Cluster(sys.argv[1], 23, rates=(1000,), cap=16000, budget=60000, loss=0)
audience = c.homes(2, "swarm", (3000, 8000), "open") + c.homes(4, "office", (3000, 3000), "office")
# Those who saw the edge fail turn to the origins for a while.
late = c.homes(4, "late", (3000, 3000), "office")
c.start_servers()
c.at(8, c.fault, c["a"], "cut", 1000, [c["b"]])
c.join(audience, 3, 2)
c.at(26, c.fault, c["edge"], "cut", 3, c.of("origin"))
c.join(late, 32, 1)
c.until(48)
with open(f"{load(c.finish()).folder}/edge.log") as log:
    rows = [line.split() for line in log if "/edge/" in line]


def is_caching(start: float, end: float) -> bool:
    """It served at least an object a second, and fetched each about once."""
    served = [it for it in rows if start < float(it[0]) - c.began < end and it[1] == "200"]
    objects, fetches = len({it[4] for it in served}), sum(it[3] == "MISS" for it in served)
    print(f"From {start} to {end} s the edge served {objects} objects, which it fetched {fetches} times.")
    return objects >= end - start and fetches <= 1.25 * objects


sys.exit(int(not is_caching(37, 47)) if is_caching(16, 26) else 2)
