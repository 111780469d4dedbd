"""If the origin dies after the input's last keyframe, the standby exits with 0, nobody signs the end, and viewers wait
for ever (P13, P42).

Keyframes are 4 s apart, and the input runs out at 23.8 s. The trigger kills the origin at 21 s, and the control at 19
s.
"""

import subprocess
import sys

from _cluster import Cluster, seal
from _record import load, seconds_missed

if len(sys.argv) == 2:
    runs = [subprocess.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("19", "21")]
    control, trigger = [it.wait() for it in runs]
    sys.exit(2 if control or trigger not in (0, 1) else trigger)
seal(170)
c = Cluster(sys.argv[1], 6, rates=(400,), cap=6000, relays=1, relay_cap=3000, gop=100)
swarm = c.homes(6, "swarm", (1000, 6000), "open cone")
c.start_servers()
c.join(swarm, 5, 3)
c.at(float(sys.argv[2]), c.fault, c["a"], "kill", 1000)
c.until(23.8)
c.end_input()
c.wait_for(lambda: all(it.life.ended for it in c.of("viewer", "relay", "origin")), 90)
r = load(c.finish())
ended = sum(it.life.code == 0 for it in swarm)
print(
    f"Killed at {sys.argv[2]} s: {ended} of 6 viewers ended within 90 s, and missed"
    f" {min(seconds_missed(r, it, 20, 23.7) for it in r.lives if it.out)} s "
    f"after the last keyframe. The standby's status: {c['b'].life.code}. The relay's: {c['r0'].life.code}."
)
sys.exit(int(ended < 6))
