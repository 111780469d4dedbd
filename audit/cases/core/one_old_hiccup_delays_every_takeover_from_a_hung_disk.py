"""After one slow write at the standby, at any earlier time, it waits over 4 s to replace an origin whose disk hangs
(P4500, P5968).

The standby's disk stalls once for 2.8 s. A minute later the origin's hangs. The control leaves the first out.
"""

import sys
from _sides import both
from _cluster import Cluster
from _record import load, standstills


def run(is_fault):
    c = Cluster(sys.argv[1], 1, rates=(400,), cap=8000, loss=0)
    audience = c.homes(4, "swarm", (2000, 8000), "open cone")
    c.start_servers()
    c.join(audience, 3, 3)
    is_fault and c.at(10, c.fault, c["b"], "disk", 2.8)
    c.at(75, c.fault, c["a"], "disk", 12)
    c.until(88)
    stills = sorted(max(standstills(it, 75, 87))[0] for it in load(c.finish()).lives if it.node.kind == "viewer")
    return stills[len(stills) // 2]


control, fault = both(run, 150)
print(
    f"The picture stood still for {control:.1f} s in the control, and {fault:.1f} s after an old hiccup. 1.5 s are"
    " allowed."
)
sys.exit(2 if control > 2 else int(fault > 2))
