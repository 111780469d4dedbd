"""A standby that starts while it cannot hear a healthy origin stops every viewer's picture for 30 s (P3, P46, P488,
P410).

One encoder feeds both. The link between the origins is down for 4 s, and every viewer can reach both throughout.
The standby is restarted in those seconds. The control has the same outage and the same restart, 8 s apart.
"""

import sys
from _sides import both
from _cluster import Cluster
from _record import load, seconds_missed, standstills


def run(is_fault):
    c = Cluster(sys.argv[1], 1, rates=(400,), cap=8000, loss=0)
    audience = c.homes(4, "swarm", (2000, 8000), "open cone")
    c.start_servers()
    c.join(audience, 3, 3)
    c.at(18 if is_fault else 10, c.fault, c["b"], "kill", 1)
    c.at(18.5, c.fault, c["a"], "cut", 4, [c["b"]])
    c.until(64)
    r = load(c.finish())
    lives = [it for it in r.lives if it.node.kind == "viewer"]
    assert all(any(15 < it[0] < 18 for it in life.out) for life in lives), "somebody was not watching"
    return max(max(standstills(it, 18, 62))[0] for it in lives), max(seconds_missed(r, it, 16, 58) for it in lives)


control, fault = both(run, 120)
for name, (still, lost) in [("8 s apart", control), ("Together", fault)]:
    print(f"{name}: the longest still was {still:.1f} s, and the most that a viewer lost {lost:.1f} s.")
sys.exit(2 if max(control) > 5 else int(max(fault) > 5))
