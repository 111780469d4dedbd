"""After the origin was paused, `export --rendition` has pictures that are cut short, and does not say so (P70, P435).

The origin that broadcasts is paused four times, for 6 s. In the control it is the one that stands by.
"""

import subprocess as sp
import sys

from _cluster import WORK, Cluster, seal
from _record import load
from _video import pictures

if len(sys.argv) == 2:
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("control", "fault")]
    control, fault = (it.wait() for it in runs)
    sys.exit(2 if control or fault not in (0, 1) else fault)

seal(300)
c = Cluster(sys.argv[1], 1, rates=(400,), loss=0)
apps = c.homes(2, "app", (5000, 5000), "open")
c.start_servers()
c.join(apps, 3, 1)
for at in 10, 24, 38, 52:
    c.at(at, lambda: c.fault(c.active() if sys.argv[2] == "fault" else c.passive(), "pause", 6))
c.until(66), c.end_input(), c.until(70)
true = {it[:14]: it for it in pictures(load(c.finish()).inputs[0])}
command = [c.binary, "export", "a", "b", "--rendition", "0", "--output", "out.ts"]
print(sp.run(command, cwd=WORK, check=True, stdout=sp.PIPE, stderr=sp.STDOUT, text=True).stdout)
found = pictures(open(f"{WORK}/out.ts", "rb").read())
spoilt = [f"{it[6:14].decode()}: {len(it)} of {len(true[it[:14]])} bytes" for it in found if it != true[it[:14]]]
print(f"{sys.argv[2]}: of {len(found)} pictures, {len(spoilt)} are spoilt: {spoilt}")
sys.exit(int(bool(spoilt)))
