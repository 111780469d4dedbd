"""The pipe of `swarmcast send` brings no keyframe for over 30 s, as at half-time. An origin that connects afterwards
must be fed again, so its export has the whole second half. `paused`: there is no other fault. `restarted`: the origin
also restarts in the second half. `away`: it is down as that half begins. Control: it restarts after a short pause."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(1, os.path.abspath("audit/cases/hls"))
from _hls import BINARY, BOX, FPS, Site, clip, failed, frames_in, path, spans, spawn, together, verdict

KEY, FIRST_HALF, SECONDS = "0123456789abcdef0123", 6, 20
FRAMES = clip(SECONDS)


def trial(name: str, pause: float) -> bool:
    """Returns whether the export lacks anything."""
    site = Site(name, f"--input-key {KEY}", pair=False, edge=False)
    address = f"rtmp://{site.ip['A']}:1935"
    site.start("A", source=address)
    reading, writing = os.pipe()
    spawn(f"{name}-send", [BINARY, "send", "--input", "-", "--to", f"{address}/live/{KEY}"], stdin=reading)
    began = time.time() + 1
    with open(writing, "wb") as pipe:
        for nth, frame in enumerate(FRAMES):
            if name == "away" and nth == FIRST_HALF * FPS:
                time.sleep(pause - 1)
                site.kill("A")
            time.sleep(max(0.0, began + nth / FPS + pause * (nth >= FIRST_HALF * FPS) - time.time()))
            pipe.write(frame)
            pipe.flush()
            if nth == 13 * FPS and name != "paused":
                site.kill("A")
                site.start("A", source=address)
    time.sleep(3)
    BOX.run("export", site.data("A"), "--output", f"{name}.ts")
    frames = frames_in(Path(path(f"{name}.ts")).read_bytes())
    print(name, spans(frames))
    return frames != list(range(SECONDS * FPS))


TRIALS = [("control", 2), ("paused", 32), ("restarted", 32), ("away", 32)]
control, *faults = together(*(lambda it=it: trial(*it) for it in TRIALS))
if control:
    failed("the control is not whole")
verdict(any(faults), f"the export lacks some of the match after {sum(faults)} of {len(faults)} long pauses")
