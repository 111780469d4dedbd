"""While the link between the origins comes and goes, they take the lead from each other in new epochs, and every viewer
skips, though both origins, the encoder and all viewers' paths are sound (P3, P488, P4500).

The link is down for 1.5 s in every 2 to 3, ten times. In the control it is down once, for as long in all.
"""

import sys
from _sides import TRY, both
from _cluster import Cluster
from _record import load, seconds_missed


def run(is_fault):
    c = Cluster(sys.argv[1], 1, rates=(400,), cap=8000, loss=0)
    audience = c.homes(4, "swarm", (2000, 8000), "open cone")
    c.start_servers()
    c.join(audience, 3, 3)
    for n in range(10 if is_fault else 1):
        c.at(15 + (2.2 + 0.35 * TRY) * n, c.fault, c["a"], "cut", 1.5 if is_fault else 15, [c["b"]])
    c.until(56)
    r = load(c.finish())
    return sorted(round(seconds_missed(r, it, 14, 50), 1) for it in r.lives if it.node.kind == "viewer")


control, *faults = both(run, 120, tries=3)
print(f"Seconds that each viewer lost of 36: {control} in one outage, and {faults} in three tries of ten short ones.")
sys.exit(2 if max(control) > 0.4 else int(max(map(max, faults)) > 0.4))
