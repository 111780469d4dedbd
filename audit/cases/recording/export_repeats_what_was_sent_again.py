"""A lone origin restarts behind `swarmcast send`, which sends its last seconds again. The MP4 export must have each
picture once (P433), 40 ms apart. `wrapped`: the feed's timestamps have passed their 33 bits since it began, as those of
MPEG-TS do every 26.5 hours. Control: they have not."""

import os
import sys
import time
from itertools import pairwise
from pathlib import Path

sys.path.insert(1, os.path.abspath("audit/cases/hls"))
from _hls import BINARY, BOX, FPS, Site, clip, failed, frames_in, path, sh, spans, spawn, together, verdict

KEY, SECONDS, WRAP_S = "0123456789abcdef0123", 18, 2**33 // 90_000
clip(SECONDS)


def trial(name: str, offset: int) -> bool:
    """Returns whether the export is wrong."""
    site = Site(name, f"--input-key {KEY}", pair=False, edge=False)
    address = f"rtmp://{site.ip['A']}:1935"
    site.start("A", source=address)
    feed = f"ffmpeg -v error -re -i clip.ts -c copy -output_ts_offset {offset} -f mpegts -"
    sender = spawn(f"{name}-send", ["sh", "-c", f"{feed} | {BINARY} send --input - --to {address}/live/{KEY}"])
    time.sleep(12)
    site.kill("A")
    site.start("A", source=address)
    sender.wait(60)
    time.sleep(2)
    said = BOX.run("export", site.data("A"), "--output", f"{name}.mp4", text=True).stderr
    frames = frames_in(Path(path(f"{name}.mp4")).read_bytes())
    times = sh(f"ffprobe -v error -select_streams v -show_entries packet=dts_time -of default=nw=1:nk=1 {name}.mp4")
    steps = {round(float(later) - float(earlier), 3) for earlier, later in pairwise(times.split())}
    print(name, spans(frames), steps, said.strip())
    return frames != list(range(SECONDS * FPS)) or steps != {1 / FPS}


control, wrapped = together(lambda: trial("control", 1000), lambda: trial("wrapped", WRAP_S - 5))
if control:
    failed("the control is not whole")
verdict(wrapped, f"the export is not the match, once and in order, after a wrap: {wrapped}")
