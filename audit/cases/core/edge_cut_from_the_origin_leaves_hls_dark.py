"""The edge is cut off from the broadcasting origin alone, and HLS stays dark beside an idle standby (P54, P487, P400).

The edge still reaches the standby. The control kills the broadcasting origin, and starts it again.
"""
import sys
from _cluster import Cluster, seal
from _record import load

seal(220)
c = Cluster(sys.argv[1], 22, rates=(300,), cap=8000, budget=40000, hls=True, loss=0)
audience = c.homes(3, "swarm", (1000, 8000), "open cone") + c.homes(6, "tv", (3000, 3000), "cone", kind="television")
c.start_servers()
c.join(audience, 6, 4)
c.until(16)
c.fault(c.active(), "kill", 10)
c.until(40)
c.fault(c["edge"], "cut", 1000, [c.active()])
c.until(120)
figures = c.metrics(c.active())
print("The origin's warnings:", [name for name, value in figures.items() if name.startswith("warning") and value])
lives = load(c.finish()).lives
control, after = [sum(any(it.kind == "segment" and it.status == 200 and t < it.got < t + 8 for it in life.requests)
                      for life in lives) for t in (32, 112)]
print(f"Of 6 HLS players, {control} played after the origin was killed, and {after} from 72 s after the cut.")
sys.exit(2 if control < 6 else int(after < 6))
