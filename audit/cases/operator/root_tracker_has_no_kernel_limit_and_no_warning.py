"""U44. A tracker that root starts by hand neither sets the kernel's limit nor warns. The control is the origin beside
it. P30."""

import time

from _common import BINARY, Origin, failed, get, sh, spawn, verdict, wait_for, warnings

o = Origin("origin", "--cap", "20Mbit", "--listen", "11.1.0.1:7350", "--tracker", "11.4.0.1:7351")
spawn("tracker", [BINARY, "tracker", o.link, "--listen", "11.4.0.1:7351", "--metrics", "127.0.0.1:7491"])
wait_for(lambda: get("127.0.0.1:7491", "/readyz")[0] == 200, 60)
wait_for(lambda: time.sleep(0.2) or "7351" in sh("nft list ruleset"), 10)
rules, warned = sh("nft list ruleset"), warnings("127.0.0.1:7491")
if "sport 7350" not in rules or get("127.0.0.1:7491", "/readyz")[0] != 200:
    failed("the origin has no limit, or the tracker is not ready")
verdict("7351" not in rules and not warned, f"the tracker has a rule: {'7351' in rules}; its warnings: {warned}")
