"""K1620. Under `serve`, `check --strict` says nothing of a server that lacks the kernel's limit (P150, P74).

The server has no privilege, so it cannot set that limit. The control is `origin`, run in the same way.
"""

import subprocess as sp
import time
from pathlib import Path

from _hls import BINARY, Feed, Site, clip, failed, sh, together, verdict

CLIP = clip(50)


def trial(command):
    site = Site(command, pair=False, edge=False, command=command)
    inside = site.enter["A"]
    site.enter["A"] += " setpriv --bounding-set -net_admin"
    site.start("A")
    if command == "serve":
        match = site.stream("add derby")
        link = match["link"]
        site.publish(match)
    else:
        link = Path(site.data("A"), "link").read_text().strip()
        Feed(CLIP, site.inputs())
    time.sleep(12)
    if "limit rate" in sh(f"{inside} nft list ruleset"):
        failed("the limit was set")
    done = sp.run([BINARY, "check", link, "--strict"], capture_output=True, text=True, timeout=60)
    print(f"{command}: check exits with {done.returncode}\n{done.stdout}{done.stderr}")
    return done.returncode != 0 and "kernel has no limit" in done.stdout + done.stderr


control, served = together(lambda: trial("origin"), lambda: trial("serve"))
if not control:
    failed("the control was not faulted")
verdict(not served, f"check {'reports' if served else 'does not report'} the missing limit under serve")
