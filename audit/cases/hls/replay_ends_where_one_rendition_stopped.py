#!/usr/bin/env python3
"""If the encoder of the best rendition dies, the replay ends there, though the other rendition has the rest (P260,
P267, P537).

Two encoders feed one origin for 40 s. The first stops at 14 s, or in the control goes on. A live viewer moves to the
second. Leases for rendition 0, "the best that is wanted", then say that nothing follows and that the broadcast is over.
"""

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

BEST, LOWER = clip(40), clip(40, "lower", kbit=150, size="128x72")


def trial(name, seconds):
    site = Site(name, "--rewind 1h --end-after 2", pair=False, edge=False)
    site.start("A", f"--input udp://{site.ip['A']}:9001 --input-delay 0")
    BOX.watch(name, Path(site.data("A"), "link").read_text().strip())
    Feed(BEST[: seconds * FPS], site.inputs())
    Feed(LOWER, site.inputs(9001))
    if not wait_for(lambda: "plays the replay" in site.said("A"), 80):
        failed(f"{name} did not end")
    (best, lease), (lower, _) = (rewind(site.url["A"], rendition=it) for it in (0, 1))
    sought, _ = rewind(site.url["A"], at=lease["start_ms"] + 29_000)
    live = frames_in(Path(path(name + ".ts")).read_bytes())
    print(
        f"{name}: live {spans(live)}; the replay {spans(best)}, is_over {lease['is_over']}; a seek to 29 s"
        f" {spans(sought)}; rendition 1 {spans(lower)}"
    )
    if lacking(lower, 2, 38):
        failed("the lower rendition is not whole")
    return max(lacking(best, 20, 38), lacking(sought, 32, 38))


control, missing = together(lambda: trial("both", 40), lambda: trial("one-dies", 14))
if control:
    failed("the control's replay is not whole")
verdict(missing, f"the replay lacks {missing:.0f} s of the 18 that were checked")
