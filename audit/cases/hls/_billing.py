"""Compares the bill with nginx's log, for six players that follow a broadcast to its end."""

import time
from pathlib import Path

from _hls import Feed, Player, Site, clip, failed, verdict


def judge_live_players(edit=str):
    site = Site("site", "--hls --end-after 2", pair=False)
    site.start("A")
    file = Path(site.data("A"), "edge-nginx.conf")
    file.write_text(edit(file.read_text()))
    site.nginx()
    Feed(clip(50), site.inputs()).until(10)
    for nth in range(1, 7):
        Player(site.edge + "/hls/master.m3u8", site.address(nth))
    site.process["A"].wait(120)
    time.sleep(2)
    logged, billed = sum(int(it[2]) for it in site.edge_log()), site.report()["edge_bytes"]
    if min(logged, billed) < 3e6:
        failed(f"nginx logged {logged} bytes, and the bill has {billed:.0f}")
    verdict(abs(billed / logged - 1) > 0.03, f"the bill has {billed / logged:.1%} of nginx's bytes")
