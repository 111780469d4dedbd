"""The bill for live HLS players is not what nginx sent, or its estimate is far out or passes for exact (P192, P248).

Six players follow a broadcast from early on to its end. The control is that they play, and are billed at all.
"""

import time

from _hls import Feed, Player, Site, clip, failed, verdict

site = Site("site", "--hls --end-after 2", pair=False)
site.start("A")
site.nginx()
Feed(clip(50), site.inputs()).until(10)
for nth in range(1, 7):
    Player(site.edge + "/hls/master.m3u8", site.address(nth))
site.process["A"].wait(120)
time.sleep(2)
logged, bill, estimate = sum(int(it[2]) for it in site.edge_log()), site.bill(), site.report()
if min(logged, estimate["edge_bytes"]) < 3e6:
    failed(f"nginx logged {logged} bytes, and the estimate is {estimate['edge_bytes']:.0f}")
billed, estimated = bill["edge_bytes"] / logged, estimate["edge_bytes"] / logged
verdict(
    billed != 1 or abs(estimated - 1) > 0.15 or bill["edge_is_estimate"] or not estimate["edge_is_estimate"],
    f"the bill has {billed:.1%} of nginx's bytes, and the estimate {estimated:.1%}",
)
