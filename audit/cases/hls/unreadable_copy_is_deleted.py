"""A copy of the window that cannot be opened at one start is deleted, though its origin is lost (P135, P266).

The survivor is started once with no right to read its oldest copy, as after a restore under the wrong owner. That
is then put right. In the control it is only restarted twice.
"""

import time
from pathlib import Path

from _hls import Feed, Site, clip, failed, get, lacking, rewind, spans, together, verdict

FRAMES = clip(28)


def trial(name, mode):
    site = Site(name, "--rewind 1h", edge=False)
    site.enter["B"] += " setpriv --bounding-set -dac_override,-dac_read_search"
    site.start("A")
    site.start("B")
    feed = Feed(FRAMES, site.inputs())
    feed.until(14)
    site.kill("B")  # Each run begins another file.
    site.start("B")
    feed.until(22)
    site.kill("A")
    feed.until(29)
    for it in (mode, 0o600):
        site.kill("B")
        for copy in Path(site.data("B")).glob("*/000000000000.seg"):
            copy.chmod(it)
        site.start("B")
        get(site.url["B"] + "/rewind/lease")
        time.sleep(5)
    frames, _ = rewind(site.url["B"])
    print(f"{name}: the window has {spans(frames)}")
    return lacking(frames, 4, 12)


control, missing = together(lambda: trial("readable", 0o600), lambda: trial("unreadable", 0))
if control:
    failed("the control's window is not whole")
verdict(missing, f"the window lacks {missing:.0f} s of the 8 that were checked")
