"""A pair follows one HLS playlist of three segments, and the origin cannot reach it for 14 s. The standby's copy fills
that, so `export` must not say that anything was not recorded. Control: no fault."""

import os
import time
from pathlib import Path

from _hls import BOX, FPS, Site, clip, failed, frames_in, path, sh, spans, spawn, together, verdict

clip(30)


def trial(name: str) -> bool:
    """Returns whether the export, which must be whole, names a loss."""
    site = Site(name, "--public-input", edge=False)
    host = f"11.{site.n}.0.1"
    os.mkdir(path(name))
    spawn(f"{name}-web", ["python3", "-m", "http.server", "-d", path(name), "-b", host, "8900"])
    packager = "ffmpeg -v error -re -i clip.ts -c copy -hls_time 2 -hls_list_size 3 -hls_flags temp_file+omit_endlist"
    for it in "AB":
        site.start(it, source=f"http://{host}:8900/live.m3u8")
    spawn(f"{name}-packager", [*packager.split(), f"{name}/live.m3u8"])
    time.sleep(8)
    if name == "cut":
        rule = "type filter hook input priority 0; tcp sport 8900 drop;"
        sh(f"{site.enter['A']} nft 'table ip cut {{ chain in {{ {rule} }}; }}'")
    time.sleep(14)
    sh(f"{site.enter['A']} nft delete table ip cut" if name == "cut" else "true")
    time.sleep(16)
    said = BOX.run("export", site.data("A"), "--output", f"{name}.ts", text=True).stderr
    frames = frames_in(Path(path(f"{name}.ts")).read_bytes())
    print(name, spans(frames), said.strip())
    if frames != list(range(30 * FPS)):
        failed(f"the export of {name} is not whole")
    return "not recorded" in said.lower()


control, cut = together(lambda: trial("control"), lambda: trial("cut"))
if control:
    failed("the control names a loss")
verdict(cut, "what a whole export says of a gap in one origin's input")
