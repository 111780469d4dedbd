"""One encoder feeds a pair through `swarmcast send`, which sends again what an origin has missed. Either folder must
export one file with each picture once, and name no loss (P433). `restarted`: both origins are killed and started again.
`cut`: the links to both are down for 14 s. Control: only one origin is restarted."""

import glob
import os
import sys
import time
from pathlib import Path

sys.path.insert(1, os.path.abspath("audit/cases/hls"))
from _hls import BINARY, BOX, FPS, Site, clip, failed, frames_in, path, sh, spans, spawn, together, verdict

KEY, SECONDS = "0123456789abcdef0123", 32
clip(SECONDS)


def trial(name: str) -> bool:
    """Returns whether an export is wrong."""
    site = Site(name, f"--input-key {KEY}", edge=False)

    def start(machine: str) -> None:
        site.start(machine, source=f"rtmp://{site.ip[machine]}:1935")

    def at(second: float) -> None:
        time.sleep(max(0.0, began + second - time.time()))

    start("A")
    start("B")
    targets = " ".join(f"--to rtmp://{it}:1935/live/{KEY}" for it in site.ip.values())
    feed = f"ffmpeg -v error -re -i clip.ts -c copy -f flv - | {BINARY} send --input - {targets}"
    spawn(f"{name}-send", ["sh", "-c", feed])
    began = time.time()
    at(11)
    if name == "cut":
        for it in "AB":
            rule = "type filter hook input priority 0; tcp dport 1935 drop;"
            sh(f"{site.enter[it]} nft 'table ip cut {{ chain in {{ {rule} }}; }}'")
        at(25)
        site.heal()
    else:
        lost = "AB" if name == "restarted" else "A"
        for it in lost:
            site.kill(it)
        at(15)
        for it in lost:
            start(it)
    at(SECONDS + 8)
    is_wrong = False
    for it in "AB":
        said = BOX.run("export", site.data(it), "--output", f"{name}{it}.ts", text=True).stderr
        files = [frames_in(Path(file).read_bytes()) for file in sorted(glob.glob(path(f"{name}{it}*.ts")), key=len)]
        print(name, it, [spans(frames) for frames in files], said.strip())
        is_wrong |= files != [list(range(SECONDS * FPS))] or "not recorded" in said
    return is_wrong


control, *faults = together(*(lambda it=it: trial(it) for it in ("control", "restarted", "cut")))
if control:
    failed("the control is not whole")
verdict(any(faults), f"the export is not the match, once and in order, after {sum(faults)} of {len(faults)} faults")
