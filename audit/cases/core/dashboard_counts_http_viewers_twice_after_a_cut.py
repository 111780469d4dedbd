"""Beside a separate tracker, viewers on HTTP whose lines were down for 6 s count twice for 10 to 20 s (P77, P177).

Eight watch throughout, five of them on the origin's own port. The control has the same cuts, and no separate tracker.
"""

import sys
from _sides import both
from _cluster import Cluster


def run(has_tracker):
    c = Cluster(sys.argv[1], 1, rates=(400,), cap=12000, loss=0, trackers=int(has_tracker))
    swarm = c.homes(3, "swarm", (2000, 8000), "open cone")
    http = c.homes(3, "no-udp", (3000, 3000), "office")
    http += c.homes(2, "no-peers", (3000, 3000), "cone", ["--peers", "none"])
    c.start_servers()
    c.join(swarm + http, 3, 3)
    for n, node in enumerate(http):
        c.at(20 + 0.7 * n, c.fault, node, "cut", 6)
    counts = []
    for second in [18, *range(30, 52, 2)]:
        c.until(second)
        counts.append(round(c.metrics(c["a"])["viewers"]))
    assert counts[0] == 8, "not all were watching"
    return counts[1:]


control, fault = both(run, 100)
print(f"Of 8 viewers, the dashboard counted {control} with no tracker, and {fault} with one.")
sys.exit(2 if max(control) > 9 else int(max(fault) > 9))
