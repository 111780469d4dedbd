"""A standby that loses its link for 8 s displaces the healthy origin when it comes back, and every viewer skips (P488).

The standby takes over while it is cut off, and gives way when it returns. But it still names its abandoned run as the
successor. A viewer on the edge follows that, and shows it to the origin, which then stops. The control is a cut of 4 s,
in which the standby does not take over.
"""

import sys

from _cluster import Cluster, seal
from _record import load, seconds_missed

seal(200)
c = Cluster(sys.argv[1], 4, rates=(400,), cap=6000, budget=60000)
swarm, on_edge = (
    c.homes(6, "swarm", (1000, 6000), "open cone"),
    c.homes(3, "edge", (3000, 3000), "cone", ["--peers", "none"]),
)
c.start_servers()
c.join(swarm + on_edge, 6, 3)
c.at(20, c.fault, c["b"], "cut", 4)
c.at(43.3, c.fault, c["b"], "cut", 8)
c.until(42)
before = c.active().name
c.until(80)
after = c.active().name
r = load(c.finish())
control, trigger = [[seconds_missed(r, it, *span) for it in r.lives if it.out] for span in [(18, 42), (42, 72)]]
print(
    f"Cut off for 4 s: {before} broadcasts, and viewers missed {control} s.\nCut off for 8 s: {after} broadcasts, and"
    f" viewers missed {trigger} s."
)
sys.exit(
    2
    if before != "a" or min(control) or len(control) < 9
    else int(after != "a" or min(trigger) > 0 or min(trigger[6:]) > 0)
)
