"""One of two origins returns on an old or an empty disk, and the report of both folders lacks its part (P192).

In the control it returns with its own disk. A bill that the operator has deleted must stay so.
"""

import shutil
import time
from pathlib import Path

from _hls import BOX, Feed, Site, clip, failed, stop, together, verdict

FRAMES = clip(40)


def share_kept(name):
    site = Site(name, edge=False)
    site.start("A"), site.start("B")
    folder, feed = Path(site.data("A")), Feed(FRAMES, site.inputs())
    viewer = BOX.watch(name + "-viewer", (folder / "link").read_text().strip(), output="/dev/null")

    def played():
        return site.report([it for it in "AB" if Path(site.data(it), "bill.json").exists()])["played_bytes"]

    feed.until(7)
    old = (folder / "bill.json").read_bytes()
    feed.until(20)
    viewer.terminate()
    feed.until(26)
    stop(viewer)
    before = played()
    site.kill("A")
    if name == "old":
        (folder / "bill.json").write_bytes(old)
    elif name == "deleted":
        (folder / "bill.json").unlink()
    elif name == "empty":
        shutil.rmtree(folder)
    site.start("A")
    time.sleep(6)
    return round(played() / before, 2)


names = ["control", "old", "empty", "deleted"]
shares = dict(zip(names, together(*(lambda it=it: share_kept(it) for it in names)), strict=True))
if abs(shares["control"] - 1) > 0.03:
    failed(f"the control's bill changed: {shares}")
verdict(any(abs(shares[it] - (it != "deleted")) > 0.03 for it in names), f"the report keeps {shares}")
