"""A tracker is stopped by SIGTERM. Each `watch --peers none` whose lease is then due goes on calling it, stands still
and skips, though the origin has room. P33, P170.

The control is the same audience in the 20 s before.
"""

import time

from _common import BINARY, Origin, Viewer, failed, metrics, sh, spawn, tally, verdict, wait_for

o = Origin("origin", "--cap", "200Mbit", "--bitrate", "300kbit", "--listen", "11.1.0.1:7350", kbit=300)
sh(f"{BINARY} tracker-key --data origin > key")
tracker = spawn("tracker", [BINARY, "tracker", o.link, "--key", "key", "--listen", "11.4.0.1:7351"])
wait_for(lambda: metrics(o.dashboard).get("trackers") == 1, 10) or failed("the tracker did not join")
time.sleep(4)
viewers = []
for n in range(30):
    viewers.append(Viewer(f"v{n}", o.link, "--peers", "none"))
    time.sleep(0.8)
time.sleep(8)


def measure():
    since, before = time.time(), [tally(it.name)[1] for it in viewers]
    time.sleep(20)
    hurt = [(it.longest_wait(since), tally(it.name)[1] - old) for it, old in zip(viewers, before, strict=False)]
    return [(wait, skipped) for wait, skipped in hurt if wait > 3 or skipped]


control = measure()
tracker.terminate()
hurt = measure()
print(f"viewers of 30 who stood still or skipped, as (seconds, generations): before {control}; after {hurt}")
if control:
    failed("viewers skipped with no fault")
verdict(hurt, f"{len(hurt)} of 30 viewers lost video")
