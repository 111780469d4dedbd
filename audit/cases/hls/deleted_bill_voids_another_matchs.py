"""`report` of two matches' folders drops one match's whole bill, if the other's was once deleted (P192).

The matches share a --key, and so a link, but not a folder. One rehearsal's bill is deleted as the manual says.
In the control it is not deleted.
"""

import json
import time
from pathlib import Path

from _hls import BINARY, BOX, Feed, Site, clip, failed, sh, stop, together, verdict

FRAMES = clip(14)
club = Site("club", pair=False, edge=False)
club.start("A"), club.kill("A")


def match(name):
    site = Site(name, pair=False, edge=False)
    sh(f"cp -p club.key {name}.key")
    folder = Path(site.data("A"))
    site.start("A")
    Feed(FRAMES[:100], site.inputs()).until(5)
    site.kill("A")
    if name == "deleted":
        (folder / "bill.json").unlink()
    site.start("A")
    feed = Feed(FRAMES, site.inputs())
    viewer = BOX.watch(name + "-viewer", (folder / "link").read_text().strip(), output="/dev/null")
    feed.until(12)
    viewer.terminate()
    time.sleep(4)
    stop(viewer)
    site.kill("A")
    return folder


def sent(*folders):
    return json.loads(sh(f"{BINARY} report {' '.join(map(str, folders))} --json"))["played_bytes"]


other, *rehearsed = together(*(lambda it=it: match(it) for it in ("other", "control", "deleted")))
print(sh(f"{BINARY} report {other} {rehearsed[1]}"))
control, deleted = (round(sent(other, it) / (sent(other) + sent(it)), 2) for it in rehearsed)
if control != 1:
    failed(f"the control's report has {control} of the sum")
verdict(deleted != 1, f"the report of both folders has {deleted} of the sum of each, and {control} in the control")
