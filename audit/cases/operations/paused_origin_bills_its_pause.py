"""An origin of a pair is paused for 30 s of a 50 s match, and the standby takes over.
When it wakes, it bills its viewers for the whole pause too.
`report` of both folders is held against what the viewers' own events say that they played.
Three pairs are paused. Control: a pair with no fault, and one whose origin is killed for as long."""
import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Origin, Viewer, failed, path, run, stop, verdict


def trial(nth, fault):
    a, b, here, there = f"a{nth}", f"b{nth}", f"11.{nth}.0.1:7350", f"11.{nth}.0.2:7350"
    first = Origin(a, "--listen", here, "--cap", "50Mbit", "--standby", there)
    os.makedirs(path(b))
    shutil.copy2(path(a + "/key"), path(b + "/key"))
    standby = Origin(b, "--listen", there, "--cap", "50Mbit", "--standby-for", here)
    viewers = [Viewer(f"v{nth}-{it}", first.link) for it in range(3)]
    time.sleep(12 + nth * 0.37)
    signals = {"none": (signal.SIGCONT,) * 2, "kill": (signal.SIGKILL,) * 2, "pause": (signal.SIGSTOP, signal.SIGCONT)}
    for number, seconds in zip(signals[fault], (30, 8), strict=True):
        first.process.send_signal(number)
        time.sleep(seconds)
    first.process.terminate(), standby.process.terminate()
    time.sleep(2)
    stop(*(it.process for it in viewers))
    bill = json.loads(run("report", a, b, "--json").stdout)
    played = sum(it["bytes"] for viewer in viewers for it in viewer.events() if it["event"] == "played")
    print(f"{fault}: billed {bill['played_bytes'] / played:.0%} of what was played, "
          f"and {bill['viewer_hours'] * 3600:.0f} viewer-seconds of {3 * (50 + nth * 0.37):.0f}; "
          f"offload {bill['offload_ratio']:.0%}, at the peak {bill['peak_offload_ratio']:.0%}")
    return bill["played_bytes"] / played


with ThreadPoolExecutor(5) as pool:
    ratios = list(pool.map(trial, range(1, 6), ["none", "kill", "pause", "pause", "pause"]))
if not all(0.85 < it < 1.1 for it in ratios[:2]):
    failed("a control's bill is wrong")
verdict(max(ratios[2:]) > 1.15, f"the bill is up to {max(ratios[2:]):.0%} of what was played")
