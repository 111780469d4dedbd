"""A restart of the origin, of 3 s, ends a free replay for ffmpeg, though nginx has every segment (P266).

nginx asks the origin about each segment, and refuses at once while none answers. The player passes over each that is
refused, and so over all that are left. The control has no restart.
"""

import time
from pathlib import Path

from _hls import (
    Feed,
    Site,
    clip,
    failed,
    frames_in,
    hls_replay,
    lacking,
    path,
    spans,
    spawn,
    together,
    verdict,
    wait_for,
)

FRAMES = clip(50)


def trial(name, restarts):
    site = Site(name, "--hls --rewind 1h --end-after 2", pair=False)
    site.start("A")
    site.nginx()
    Feed(FRAMES, site.inputs())
    if not wait_for(lambda: "plays the replay" in site.said("A"), 90):
        failed("there is no replay")
    time.sleep(15)  # Until the run is over, nginx may keep its answers.
    master = site.edge + "/hls/master.m3u8"
    hls_replay(master, site.address(1))
    player = spawn(name + "-ffmpeg", f"ffmpeg -v warning -re -i {master} -c copy {name}.ts".split())
    time.sleep(8)
    if restarts:
        site.process["A"].terminate()
        site.process["A"].wait(10)
        time.sleep(3)
        site.start("A")
    status, frames = player.wait(70), frames_in(Path(path(name + ".ts")).read_bytes())
    print(f"{name}: ffmpeg played {spans(frames)}, and its status was {status}")
    return lacking(frames, 2, 48)


control, missing = together(lambda: trial("steady", False), lambda: trial("restarted", True))
if control:
    failed("the control's replay is not whole")
verdict(missing, f"the player lost {missing:.0f} s of 46")
