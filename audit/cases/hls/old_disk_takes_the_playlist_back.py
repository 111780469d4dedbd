#!/usr/bin/env python3
"""An origin that returns on an old disk gives out its playlist's numbers again, for other segments (P281, P406).

It is killed at 40 s, and started on a copy of its folder from 10 s. A player then gets nothing until the numbers
have caught up, which takes as long as the copy was old. In the control it is started on its own disk.
"""

import os
import shutil
from pathlib import Path

from _hls import Feed, Player, Site, clip, failed, frames_in, lacking, path, sh, spans, spawn, together, verdict

CLIP = clip(85)


def trial(name, is_old):
    site = Site(name, "--hls --rewind 1h", pair=False)
    site.start("A")
    site.nginx()
    feed, master = Feed(CLIP, site.inputs()), site.edge + "/hls/master.m3u8"
    player = Player(master, site.address(1))
    feed.until(10)
    sh(f"cp -a {site.data('A')} {name}-copy || true")
    spawn(name + "-ffmpeg", f"ffmpeg -v warning -i {master} -c copy -flush_packets 1 -f h264 {name}.h264".split())
    feed.until(40)
    site.kill("A")
    if is_old:
        shutil.rmtree(site.data("A"))
        os.rename(path(name + "-copy"), site.data("A"))
    site.start("A")
    feed.until(84)
    of_ffmpeg = frames_in(Path(path(name + ".h264")).read_bytes())
    print(
        f"{name}: the player got {spans(player.frames)}, and ffmpeg {spans(of_ffmpeg)}; {len(player.faults)} faults:"
        f" {player.faults[:2]}"
    )
    return len(player.faults), lacking(player.frames, 52, 78)


control, (faults, missing) = together(lambda: trial("own-disk", False), lambda: trial("old-disk", True))
if any(control):
    failed("the control's player was disturbed")
verdict(
    faults or missing,
    f"the playlist contradicted itself {faults} times, and the player lost {missing:.0f} s of the 26 that were checked",
)
