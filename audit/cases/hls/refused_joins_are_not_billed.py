"""Of the HLS requests that the edge refuses for a bad ticket, some kinds are still left out of the bill (P192).

The control is a variant's playlist.
"""

import time

from _hls import BINARY, Feed, Site, clip, failed, get, sh, variants, verdict

site = Site("site", "--hls --end-after 900 --require-tickets", pair=False)
site.start("A")
site.nginx()
Feed(clip(70), site.inputs()).until(10)
ticket = sh(f"{BINARY} ticket --key site.key --data {site.data('A')}").strip().split("ticket=")[1]
master = f"{site.edge}/hls/master.m3u8?ticket={ticket}"
stream = master.replace("master", "stream")
billed = {}
for name, url in ("variant", variants(master)[1][0]), ("master", master), ("stream", stream):
    before = site.bill()["edge_requests"]
    if {get(url.replace(ticket, "spoilt"))[0] for _ in range(60)} != {403}:
        failed(f"{name} was not refused")
    time.sleep(12)
    billed[name] = site.bill()["edge_requests"] - before
if billed["variant"] < 58:
    failed(f"{billed}")
verdict(min(billed.values()) < 58, f"of 60 refusals each, the bill has {billed}; nginx logged {len(site.edge_log())}")
