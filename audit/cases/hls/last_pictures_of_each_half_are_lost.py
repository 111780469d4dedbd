#!/usr/bin/env python3
"""Under `serve`, the group of pictures before each break is missing from the replay, with no fault at all (P251, P267,
P538).

Keyframes are 4 s apart. The encoder sends 11.6 s, and after a break 11.6 s more. Each trigger lets the match go idle
once: in the break, or before `stream end`. The control never does.
"""

import time
from pathlib import Path

from _hls import BINARY, FPS, clip, failed, frames_in, hls_replay, path, rewind, served, sh, spans, together, verdict

clip(40, gop=100)


def trial(name, half_time, before_end):
    site, derby = served(name, pair=False)
    for start, wait in (0, half_time), (20, before_end):
        site.publish(derby, start, 11.6).wait(40)
        time.sleep(wait)
    site.stream("end derby")
    time.sleep(12)
    (frames, _), (logged, lease) = (
        hls_replay(site.edge + "/derby/hls/master.m3u8", site.address(1)),
        rewind(site.url["A"] + "/derby"),
    )
    sh(f"{BINARY} export {site.data('A')}/streams/derby --rendition 0 --output {name}.ts")
    sent = frames_in(Path(path(name + ".ts")).read_bytes())
    print(
        f"{name}: sent {spans(sent)}; HLS has {spans(frames)}; leases give {spans(logged)}, is_over {lease['is_over']}"
    )
    return max(len(set(sent) - set(it)) for it in (frames, logged)) + (not lease["is_over"])


control, *lost = together(
    lambda: trial("never-idle", 3, 3), lambda: trial("idle-break", 52, 3), lambda: trial("idle-end", 3, 52)
)
if control:
    failed("the control's replay is not whole")
verdict(any(lost), f"the replays lack about {lost[0] / FPS:.1f} s and {lost[1] / FPS:.1f} s")
