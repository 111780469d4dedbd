"""The encoder leaves, and the match is ended 15 s later. There is no fault. A viewer with no peers is not given the
last generations in time, and skips them as late (P3, P13). Control: a viewer in the swarm, beside it.
"""

import time
from pathlib import Path

from _hls import BOX, clip, failed, frames_in, path, served, together, verdict

clip(16, gop=25, kbit=150)


def trial(seconds):
    name = f"half-{seconds}"
    site, derby = served(name, flags="", pair=False)
    encoder = site.publish(derby, seconds=seconds)
    time.sleep(2)
    for nth, peers in enumerate(("share", "none")):
        home = site.machine(f"H{nth}", f"11.{site.n}.{10 + nth}.1").split()
        BOX.watch(f"{name}-{peers}", derby["link"], "--peers", peers, wrap=home)
    encoder.wait(40)
    time.sleep(15)
    site.stream("end derby")
    time.sleep(8)
    swarm, http = (max(frames_in(Path(path(f"{name}-{it}.ts")).read_bytes())) for it in ("share", "none"))
    print(f"{name}: the last picture was {swarm} in the swarm, and {http} by HTTP")
    if swarm < seconds * 25 - 3:
        failed("the control missed the end")
    return swarm - http


missing = together(*[lambda it=it: trial(it) for it in (12, 13, 14)])
verdict(any(missing), f"viewers on HTTP missed the last {missing} pictures")
