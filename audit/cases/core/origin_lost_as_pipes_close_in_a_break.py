"""If the pipes close some seconds after the last video, and the origin dies just then, nobody signs the end (P13, P35).

Video stops at 16 s, both pipes close at 22 s, and the origin is killed at 23 s. The standby exits with 0, and apps and
the relay wait for ever. In the control the origin is killed at 21 s.
"""

import subprocess as sp
import sys

from _cluster import seal
from _feeds import FeedCluster

if len(sys.argv) == 2:
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("control", "fault")]
    control, fault = (it.wait() for it in runs)
    sys.exit(2 if control or fault not in (0, 1) else fault)

seal(200)
is_fault = sys.argv[2] == "fault"
c = FeedCluster(sys.argv[1], 1, rates=(400,), relays=1, loss=0)
apps = c.homes(2, "swarm", (5000, 5000), "open")
c.start_servers()
c.join(apps, 4, 3)
c.at(15.97, c.feed_fault, "drop", 100)
c.at(23 if is_fault else 21, c.fault, c["a"], "kill", 1000)
c.until(22)
c.end_input()
c.wait_for(lambda: all(it.life.ended for it in c.of("viewer", "relay", "origin")), 50)
waiting = [it.name for it in c.of("viewer", "relay") if not it.life.ended]
print(f"{sys.argv[2]}: still waiting: {waiting}; the standby exited with", c["b"].life.code)
c.finish()
sys.exit(int(bool(waiting)))
