"""A main encoder and a backup with the same delay each feed a lone origin through `swarmcast send`. The origin
restarts, and the backup is the first to connect. What it sends again has other bytes than the main encoder's, so the
export keeps both. It must lose nothing, and must not blame their delays alone for the repeat.
Control: the main encoder is the first, and nothing comes twice."""

import os
import signal
import sys
import time
from pathlib import Path
from subprocess import Popen

sys.path.insert(1, os.path.abspath("audit/cases/hls"))
from _hls import BINARY, BOX, FPS, Site, clip, failed, frames_in, path, spans, spawn, together, verdict

KEY, SECONDS = "0123456789abcdef0123", 20
clip(SECONDS, "main")
clip(SECONDS, "backup", kbit=200)


def trial(later: str) -> tuple[list[int], str]:
    """The `later` encoder finds the origin a second after the other. Returns the export, and what it said."""
    site = Site(later, f"--input-key {KEY}", pair=False, edge=False)
    address = f"rtmp://{site.ip['A']}:1935"
    site.start("A", source=address)
    senders: dict[str, Popen[bytes]] = {}
    for encoder, key in (("main", KEY), ("backup", f"{KEY}-backup")):
        reading, writing = os.pipe()
        words = [BINARY, "send", "--input", "-", "--to", f"{address}/live/{key}"]
        senders[encoder] = spawn(f"{later}-send", words, stdin=reading)
        spawn(f"{later}-encoder", f"ffmpeg -v error -re -i {encoder}.ts -c copy -f flv -".split(), stdout=writing)
        os.close(writing)
        time.sleep(0.3)
    time.sleep(11)
    site.kill("A")
    senders[later].send_signal(signal.SIGSTOP)
    site.start("A", source=address)
    time.sleep(1)
    senders[later].send_signal(signal.SIGCONT)
    time.sleep(SECONDS - 10)
    said = BOX.run("export", site.data("A"), "--output", f"{later}-export.ts", text=True).stderr
    frames = frames_in(Path(path(f"{later}-export.ts")).read_bytes())
    print(f"{later} later: {spans(frames)}", said.strip())
    return frames, said


(control, _), (frames, said) = together(lambda: trial("backup"), lambda: trial("main"))
if control != list(range(SECONDS * FPS)):
    failed("the control is not whole")
lost, twice = len(set(control) - set(frames)), len(frames) - len(set(frames))
is_told = "backlog" in said
verdict(lost or (twice and not is_told), f"{lost} pictures are lost, and {twice} come twice. It says why: {is_told}")
