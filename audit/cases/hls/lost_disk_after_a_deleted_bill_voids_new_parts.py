"""A bill was deleted after the rehearsal. Later the origin returns on an empty disk while its standby is down,
broadcasts, and is restarted. What it counted on that disk is dropped, by `report` and then from its own file (P192).

In the control the rehearsal's bill was not deleted.
"""

import shutil
import time
from pathlib import Path

from _hls import BOX, Feed, Site, clip, failed, stop, together, verdict

FRAMES = clip(45)


def kept(name):
    site = Site(name, edge=False)
    folder = Path(site.data("A"))
    site.start("A"), site.start("B")
    feed = Feed(FRAMES, site.inputs())
    feed.until(5)
    site.kill("A")
    if name == "deleted":
        (folder / "bill.json").unlink()
    site.start("A")
    feed.until(11)
    site.kill("A"), site.kill("B")
    shutil.rmtree(folder)
    site.start("A")
    viewer = BOX.watch(name + "-viewer", (folder / "link").read_text().strip(), output="/dev/null")
    feed.until(33)
    viewer.terminate()
    feed.until(38)
    stop(viewer)
    site.kill("A")
    played = site.report()["played_bytes"] or failed("nothing was played")
    both = site.report([it for it in "AB" if Path(site.data(it), "bill.json").exists()])["played_bytes"]
    site.start("A"), site.start("B")
    time.sleep(6)
    return round(both / played, 2), round(site.report()["played_bytes"] / played, 2)


control, deleted = together(lambda: kept("control"), lambda: kept("deleted"))
if min(control) < 0.97:
    failed(f"the control kept {control}")
verdict(min(deleted) < 0.97, f"both folders' report, and then its own file, keep {deleted}; the control {control}")
