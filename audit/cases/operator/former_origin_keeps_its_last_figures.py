"""With a separate tracker, an origin that has given way keeps that tracker's last figures for as long as it stands by:
it counts viewers who have left, and warns of frozen pictures that move. The shipped alerts and Grafana panels read both
origins. P77, P78, P80.

The feed stops for 6 s, and comes back first to the standby. The control has no separate tracker.
"""

import threading
import time

from _common import BINARY, Origin, Viewer, failed, metrics, sh, spawn, verdict, wait_for, warnings

results = {}


def trial(n, has_tracker):
    first, second = f"11.{n}.0.1:7350", f"11.{n}.1.1:7350"
    flags = ["--cap", "30Mbit", "--max-feed-lag", "1", "--dashboard", "127.0.0.1:0"]
    a = Origin(f"a{n}", *flags, "--listen", first, "--standby", second)
    time.sleep(3)
    b = Origin(f"b{n}", *flags, "--listen", second, "--standby-for", first, "--key", f"a{n}/key")
    if has_tracker:
        sh(f"{BINARY} tracker-key --data a{n} > key")
        spawn("tracker", [BINARY, "tracker", a.link, "--key", "key", "--listen", f"11.{n}.4.1:7351"])
    time.sleep(4)
    viewers = [Viewer(f"v{n}-{it}", a.link, "--listen", f"11.{n}.{20 + it}.1:0") for it in range(6)]
    time.sleep(10)
    a.feeding = b.feeding = False
    time.sleep(6)
    b.feeding = True
    wait_for(lambda: metrics(b.dashboard)["origin_active"], 30)
    time.sleep(2)
    a.feeding = True
    time.sleep(10)
    for it in viewers[2:]:
        it.process.terminate()
    time.sleep(75)
    old, new = metrics(a.dashboard), metrics(b.dashboard)
    warned = [it for it in warnings(a.dashboard) if it != "no_sound"]
    print(
        f"tracker: {has_tracker}; 2 are watching, whose longest wait in the last minute is"
        f" {max(it.longest_wait(time.time() - 60) for it in viewers[:2])} s;"
        f" broadcasting origin: {new['viewers']:.0f} viewers, frozen_ratio {new.get('frozen_ratio')};"
        f" former origin: {old['viewers']:.0f} viewers, frozen_ratio {old.get('frozen_ratio')}, warnings {warned}\n",
        end="",
    )
    if new["origin_active"] and not old["origin_active"] and new["viewers"] == 2:
        results[has_tracker] = old["viewers"] > 2 or old.get("frozen_ratio", 0) > 0.05 or bool(warned)


threads = [threading.Thread(target=trial, args=it, daemon=True) for it in [(1, False), (2, True)]]
[it.start() for it in threads], [it.join(160) for it in threads]
if len(results) < 2 or results[False]:
    failed("there was no takeover, or the control's figures are stale too")
verdict(results[True], "see above")
