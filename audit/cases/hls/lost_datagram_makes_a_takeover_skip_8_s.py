"""With one encoder, one datagram that the origin lost from its last keyframe makes the standby take its own feed for
another encoder's. The takeover then loses 8 s, live and in the replay. Release 0.5.0 did not.

The origin is killed at 21 s. The keyframe at 20 s lacks a datagram. In the control that at 18 s does.
"""

import time
from pathlib import Path

from _hls import (
    BOX,
    FPS,
    Feed,
    Site,
    clip,
    failed,
    frames_in,
    lacking,
    path,
    rewind,
    spans,
    together,
    verdict,
    wait_for,
)

CLIP = clip(36)


def trial(name, second):
    site = Site(name, "--rewind 1h --end-after 2", edge=False)
    site.start("A")
    site.start("B")
    time.sleep(2)
    BOX.watch(name + "-viewer", Path(site.data("A"), "link").read_text().strip())
    damaged = [it[:1316] + it[2632:] if nth == second * FPS else it for nth, it in enumerate(CLIP)]
    feed, _ = Feed(damaged, site.inputs()[:1]), Feed(CLIP, site.inputs()[1:])
    feed.until(21)
    site.kill("A")
    if not wait_for(lambda: "plays the replay" in site.said("B"), 50):
        failed(f"{name}: the standby did not end the broadcast")
    live, leased = frames_in(Path(path(name + "-viewer.ts")).read_bytes()), rewind(site.url["B"])[0]
    print(f"{name}: live {spans(live)}; leases {spans(leased)}")
    return max(lacking(it, 21, 34) for it in (live, leased))


control, lost = together(lambda: trial("earlier", 18), lambda: trial("last", 20))
if control > 3:
    failed("the control has a long gap")
verdict(lost > 4, f"{lost:.1f} s are missing after the kill, and {control:.1f} s in the control")
