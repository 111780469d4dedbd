"""30 apps that upload nothing stay on a small origin, and the same ones wait all the time. The dashboard's queue is
often far from their number. P77.

The control is the dashboard's empty queue before they come. The bug shows if the median error is over 10%.
"""

import statistics
import time

from _common import Origin, Viewer, failed, metrics, verdict

o = Origin("origin", "--cap", "4Mbit", "--bitrate", "500kbit", "--listen", "11.1.0.1:7350")
time.sleep(3)
metrics(o.dashboard)["queued_viewers"] == 0 or failed("there is a queue with no viewers")
viewers = [Viewer(f"v{n}", o.link, "--listen", f"11.{20 + n}.0.1:0", "--no-upload") for n in range(30)]
time.sleep(20)
pairs = []
for _ in range(20):
    time.sleep(5)
    pairs.append((sum(not it.plays(time.time() - 3) for it in viewers), round(metrics(o.dashboard)["queued_viewers"])))
print("waiting, and counted:", pairs)
min(pairs)[0] >= 10 and all(it.process.poll() is None for it in viewers) or failed("there was no steady queue")
error = statistics.median(abs(counted / waiting - 1) for waiting, counted in pairs)
verdict(error > 0.1, f"the median error is {error:.0%}")
