"""An HLS player that has been told that its ticket has expired was counted, and kept its place, for 25 s (P248).

The control is the count while it plays, beside another whose ticket lasts.
"""

import re
import time

from _hls import BINARY, Feed, Player, Site, clip, failed, sh, verdict, wait_for

site = Site("site", "--hls --require-tickets", pair=False, edge=False)
frames = clip(80)
site.start("A")
Feed(frames, site.inputs()).until(6)
DASHBOARD = re.search(r"Dashboard at (http://[\d.:]+)", site.said("A"))[1]


def join(nth, life):
    link = sh(f"{BINARY} ticket --data {site.data('A')} --key site.key --valid {life}")
    ticket = link.strip().split("ticket=")[1]
    return Player(f"{site.url['A']}/hls/master.m3u8?ticket={ticket}", site.address(nth))


def counted():
    text = sh(f"{site.enter['A']} curl -s {DASHBOARD}/metrics")
    return int(re.search(r"^swarmcast_hls_players\S* (\d+)", text, re.M)[1])


brief, _ = join(1, "20s"), join(2, "1h")
if not wait_for(lambda: counted() == 2, 15) or not wait_for(lambda: "expired" in str(brief.errors), 40):
    failed(f"{counted()} are counted, and the first was told {brief.errors}")
refused = time.time()
wait_for(lambda: counted() == 1, 35)
late = time.time() - refused
verdict(late > 12, f"it was counted for {late:.0f} s after it was refused")
