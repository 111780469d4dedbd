"""With one encoder, a takeover costs no frame (P4500). Here keyframes are 10 s apart, and the standby has restarted
since the last, 6 s before it must take over. `swarmcast send` has sent it that keyframe again. Control: no restart."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(1, os.path.abspath("audit/cases/hls"))
from _hls import BINARY, BOX, FPS, Site, clip, failed, frames_in, lacking, path, spans, spawn, together, verdict

KEY, SECONDS = "0123456789abcdef0123", 26
clip(SECONDS, gop=10 * FPS)


def trial(name: str) -> float:
    """Returns how many seconds a viewer missed."""
    site = Site(name, f"--input-key {KEY}", edge=False)

    def start(machine: str) -> None:
        site.start(machine, source=f"rtmp://{site.ip[machine]}:1935")

    def at(second: float) -> None:
        time.sleep(max(0.0, began + second - time.time()))

    start("A")
    start("B")
    BOX.watch(f"{name}-viewer", Path(site.data("A"), "link").read_text().strip())
    targets = " ".join(f"--to rtmp://{it}:1935/live/{KEY}" for it in site.ip.values())
    feed = f"ffmpeg -v error -re -i clip.ts -c copy -f flv - | {BINARY} send --input - {targets}"
    spawn(f"{name}-send", ["sh", "-c", feed])
    began = time.time()
    at(11)
    if name == "restarted":
        site.kill("B")
        start("B")
    at(17)
    site.kill("A")
    at(SECONDS + 4)
    played = frames_in(Path(path(f"{name}-viewer.ts")).read_bytes())
    print(name, spans(played))
    return float(lacking(played, 10, SECONDS - 1))


control, restarted = together(lambda: trial("control"), lambda: trial("restarted"))
if control:
    failed("the takeover cost frames with no restart")
verdict(restarted, f"the takeover cost {restarted:.1f} s")
