"""The bill counts the HTTP that an origin sends at far more than leaves its machine (edge.md, "The bill").

Three apps watch 2 Mbit/s by HTTP from a lone origin for 30 s, with no fault. `origin_bytes` is compared with the
counter of its network device, which has Ethernet headers too. In the control they watch by UDP.
"""

import json
import subprocess as sp
import sys

from _cluster import WORK, seal
from _feeds import FeedCluster

if len(sys.argv) == 2:
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("control", "fault")]
    control, fault = (it.wait() for it in runs)
    sys.exit(2 if control or fault not in (0, 1) else fault)

seal(200)
is_fault = sys.argv[2] == "fault"
c = FeedCluster(sys.argv[1], 1, rates=(2000,), cap=40000, standby=False, loss=0)
apps = c.homes(3, "app", (5000, 5000), "open", ["--peers", "none"] * is_fault)
c.start_servers()
c.join(apps, 4, 2)
c.until(35)
c.end_input()
assert c.wait_for(lambda: c["a"].life.ended, 40)
billed = json.loads(c.run("report", f"{WORK}/a", "--json"))["origin_bytes"]
device = sp.check_output([*c["a"].host.enter, "ip", "-j", "-s", "link", "show", "eth0"])
true = json.loads(device)[0]["stats64"]["tx"]["bytes"]
c.finish()
print(f"{sys.argv[2]}: billed {billed / 1e6:.1f} MB, sent {true / 1e6:.1f} MB, {billed / true:.0%}")
sys.exit(int(abs(billed / true - 1) > 0.1))
