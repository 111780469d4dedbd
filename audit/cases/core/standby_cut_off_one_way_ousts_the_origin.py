"""A standby that can hear but not send for 4 s displaces the healthy origin, and every viewer skips (P488).

The control cuts it off both ways for as long. There is no edge and no tracker.
"""

import sys

from _cluster import Cluster, seal
from _record import load, seconds_missed

seal(200)
c = Cluster(sys.argv[1], 5, rates=(400,), cap=6000)
swarm = c.homes(8, "swarm", (1000, 6000), "open cone")
c.start_servers()
c.join(swarm, 4, 3)
c.at(16.5, c.fault, c["b"], "cut", 4)
c.at(36.5, c.fault, c["b"], "mute", 4)
c.until(36)
before = c.active().name
c.until(60)
after = c.active().name
r = load(c.finish())
control, trigger = [[seconds_missed(r, it, *span) for it in r.lives if it.out] for span in [(14, 34), (34, 52)]]
print(
    f"Cut off both ways: {before} broadcasts, and viewers missed {control} s.\nOne way: {after} broadcasts, and viewers"
    f" missed {trigger} s."
)
sys.exit(2 if before != "a" or min(control) or len(control) < 8 else int(after != "a" or min(trigger) > 0))
