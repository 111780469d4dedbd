#!/usr/bin/env python3
"""With a separate tracker, viewers who have turned from the edge to the origin are still billed at the edge (P192).

Four viewers have no peers. nginx is stopped for 3 s, so connections are refused and no fetch times out. The viewers
take the stream from the origin for most of a minute. The controls lack the restart, or the tracker.
"""

import time
from pathlib import Path

from _hls import BINARY, BOX, Feed, Site, clip, failed, sh, spawn, together, verdict

CLIP = clip(90, kbit=600)


def trial(name, has_tracker, restarts):
    site = Site(name, "--end-after 2")
    tracker = f"11.{site.n}.3.1"
    for it in "AB":
        site.start(it, f"--tracker {tracker}:7350" if has_tracker else "")
    site.nginx()
    link = Path(site.data("A"), "link").read_text().strip()
    if has_tracker:
        sh(f"{BINARY} tracker-key --data {site.data('A')} --key {name}.key --for {tracker}:7350 > {name}-tracker.key")
        spawn(
            name + "-tracker",
            f"{site.machine('T', tracker)} {BINARY} tracker {link} --key {name}-tracker.key --listen {tracker}:7350"
            f" --cap 100Mbit".split(),
        )
    homes = [site.machine(f"w{it}", f"11.{site.n}.{10 + it}.1").split() for it in range(4)]
    feed = Feed(CLIP, site.inputs())
    feed.until(8)
    for nth, home in enumerate(homes):
        BOX.watch(f"{name}{nth}", link, "--peers", "none", output="/dev/null", wrap=home)
    feed.until(30)
    if restarts:
        nginx = site.process.pop("nginx")
        nginx.terminate()
        nginx.wait(10)
        time.sleep(3)
        site.nginx()
    site.process["A"].wait(100)
    time.sleep(2)
    logged, billed = sum(int(it[2]) for it in site.edge_log()), site.report()["edge_bytes"]
    print(f"{name}: nginx logged {logged} bytes, and the bill has {billed:.0f}, or {billed / logged:.1%}")
    return billed / logged


calm, alone, share = together(
    *(lambda it=it: trial(*it) for it in [("calm", True, False), ("no-tracker", False, True), ("restart", True, True)])
)
if max(abs(it - 1) for it in (calm, alone)) > 0.1:
    failed("a control's bill is far out")
verdict(abs(share - 1) > 0.1, f"the bill has {share:.0%} of nginx's bytes")
