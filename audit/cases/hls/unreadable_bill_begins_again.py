"""A sound bill that cannot be opened at one start is set aside, and never counted again (P192, P302).

The origin is started once with no right to read it, as after a restore under the wrong owner. That is then put right.
In the control it is only restarted twice.
"""

import time
from pathlib import Path

from _hls import BOX, Feed, Site, clip, failed, stop, together, verdict

FRAMES = clip(30)


def trial(name, mode):
    site = Site(name, pair=False, edge=False)
    site.enter["A"] += " setpriv --bounding-set -dac_override,-dac_read_search"
    site.start("A")
    feed = Feed(FRAMES, site.inputs())
    viewer = BOX.watch(name + "-viewer", Path(site.data("A"), "link").read_text().strip(), output="/dev/null")
    feed.until(15)
    stop(viewer)
    before = site.report()["played_bytes"]
    for it in (mode, 0o600):
        site.kill("A")
        for bill in Path(site.data("A")).glob("bill.*"):
            bill.chmod(it)
        site.start("A")
        time.sleep(5)
    after = site.report()["played_bytes"]
    print(f"{name}: the bill had {before} bytes played, and now has {after}")
    return max(0, before - after)


control, lost = together(lambda: trial("readable", 0o600), lambda: trial("unreadable", 0))
if control:
    failed("the control's bill fell")
verdict(lost, f"the bill fell by {lost} bytes")
