"""The bill leaves out the requests that nginx refuses an HLS player, as when its ticket has expired (P192).

The control is that the player is refused, and told why.
"""

from pathlib import Path

from _hls import BINARY, Feed, Site, clip, failed, get, sh, variants, verdict, wait_for

REFUSED = 60
site = Site("site", "--hls --end-after 900 --require-tickets", pair=False)
site.start("A")
site.nginx()
Feed(clip(10), site.inputs()).until(10)
ticket = sh(f"{BINARY} ticket --key site.key --data {site.data('A')}").strip().split("ticket=")[1]
playlist = variants(f"{site.edge}/hls/master.m3u8?ticket={ticket}")[1][0].replace(ticket, "spoilt")
for _ in range(REFUSED):
    status, body, *_ = get(playlist)
    if status != 403 or b"ticket" not in body:
        failed(f"the player was told {status} {body}")
wait_for(Path(site.data("A"), "bill.json").exists, 30)
wait_for(lambda: site.bill()["edge_requests"] >= REFUSED, 30)
billed = site.bill()["edge_requests"]
verdict(not REFUSED <= billed < 1.5 * REFUSED, f"the bill has {billed} requests, after {REFUSED} were refused")
