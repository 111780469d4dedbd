"""If the leader dies within 15 s of a short cut between the origins, every app stands still for over a second (P4500).

One encoder feeds both. The link fails for 2 s, and the leader is killed 6 s after it has healed, or in the control
20 s after. The measure is the median app's longest still in the 4 s after the death. In release 0.7.0 it is 0.4 s
either way.
"""

import statistics
import sys
from _sides import both
from _cluster import Cluster
from _record import load, standstills


def run(is_fault):
    c = Cluster(sys.argv[1], 1, rates=(400,), cap=8000, loss=0)
    apps, death = c.homes(5, "swarm", (2000, 8000), "open cone"), 20 if is_fault else 34
    c.start_servers()
    c.join(apps, 3, 3)
    c.at(12, c.fault, c["a"], "cut", 2, [c["b"]])
    c.at(death, lambda: c.fault(c.active(), "kill", 1000))
    c.until(death + 8)
    lives = [it for it in load(c.finish()).lives if it.node.kind == "viewer"]
    return statistics.median(max(standstills(it, death - 0.5, death + 4))[0] for it in lives)


control, fault = both(run, 100)
print(f"Apps stood still for {control:.2f} s at a death 20 s after the cut, and for {fault:.2f} s at one 6 s after.")
sys.exit(2 if control > 0.7 else int(fault > 0.7))
