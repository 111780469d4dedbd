"""One encoder feeds both servers, and returns after half-time. In one trial the servers lose each other for 9 s as it
returns. In another the first is killed 2 s before. Viewers can reach every server that runs.

Parted origins both "go on within 5 s" (P46), and the picture moves within 3 s of an encoder's return or a takeover
(P41, P42). Control: no fault.
"""

import time
from pathlib import Path

from _hls import BOX, clip, failed, frames_in, lacking, path, served, spans, together, verdict

clip(60, gop=25, kbit=150)


def trial(fault):
    site, derby = served(fault)
    site.publish(derby, seconds=12)
    time.sleep(2)
    for nth, peers in enumerate(("share", "none")):
        home = site.machine(f"H{nth}", f"11.{site.n}.{10 + nth}.1").split()
        BOX.watch(f"{fault}-{peers}", derby["link"], "--peers", peers, wrap=home)
    time.sleep(22)
    if fault == "parted":
        site.part()
    if fault == "killed":
        site.kill("A")
        time.sleep(2)
    site.publish(derby, start=13, to=("standby",) if fault == "killed" else ("main", "standby"))
    time.sleep(9)
    if fault == "parted":
        site.heal()
    time.sleep(25)
    frames = frames_in(Path(path(f"{fault}-share.ts")).read_bytes())
    print(f"{fault}: a viewer in the swarm played {spans(frames)}")
    return lacking(frames, 13, 40)


control, *missing = together(*[lambda it=it: trial(it) for it in ("control", "parted", "killed")])
if control > 1:
    failed("the control's viewer missed video")
verdict(max(missing) > 5, f"of the second half, viewers missed {missing} s")
