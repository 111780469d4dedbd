"""Each origin has its own encoder, and the standby's is 1.5 s later. The origin is killed at 20 s and is back at 24 s,
before the standby has taken over. An app must play again within 12 s of that. Control: no fault."""

import time
from pathlib import Path

from _hls import BOX, FPS, Feed, Site, clip, failed, frames_in, path, spans, together, verdict

FIRST, SECOND = clip(42, "first"), clip(42, "second", gop=25, kbit=500)


def trial(name: str) -> bool:
    """Returns whether the app stayed dark."""
    site = Site(name, edge=False)
    site.start("A")
    site.start("B")
    BOX.watch(name, Path(site.data("A"), "link").read_text().strip())
    feed = Feed(FIRST, site.inputs()[:1])
    time.sleep(1.5)
    Feed(SECOND, site.inputs()[1:])
    if name == "restarted":
        feed.until(20)
        site.kill("A")
        feed.until(24)
        site.start("A")
    feed.until(36)
    watched = Path(path(f"{name}.ts")).read_bytes()
    frames = frames_in(watched[: len(watched) // 188 * 188])
    print(f"{name}: {spans(frames)}")
    return max(frames, default=0) < 24 * FPS


control, restarted = together(lambda: trial("control"), lambda: trial("restarted"))
if control:
    failed("the app stopped with no fault")
verdict(restarted, "whether an app plays again once the origin is back")
