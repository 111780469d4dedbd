"""The origin runs as its unit runs it, with swarmcast-limit-replies. Reloading a firewall whose file begins with `flush
ruleset`, as Debian's does, removes that limit for good. The origin does not warn, and `check` shows nothing. P150.

In the control the limit is lifted by the script, and the origin warns. A fix passes if the limit is there, or its lack
is reported.
"""

import os
import time

from _common import BINARY, BOX, Origin, check, failed, path, sh, stop, verdict, warnings

SCRIPT = os.path.abspath("deploy/swarmcast-limit-replies")
sh(f"mount -t tmpfs tmpfs /run && chmod 755 . && cp {BINARY} swarmcast")
BOX.program = path("swarmcast")


def trial(n, command):
    sh(f"install -d -m 700 -o 65534 origin{n}")
    o = Origin(
        f"origin{n}",
        "--cap",
        "20Mbit",
        "--listen",
        f"11.{n}.0.1:7350",
        wrap=["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"],
    )
    sh(f"{SCRIPT} origin {o.process.pid} origin{n}/cap.toml follow")

    def has_limit():
        return "limit rate" in sh("nft list ruleset")

    time.sleep(7)
    if not has_limit() or "no_kernel_limit" in warnings(o.dashboard):
        failed("the limit was not set")
    sh(command)
    time.sleep(10)
    seen = has_limit(), "no_kernel_limit" in warnings(o.dashboard), "origin cap" in check(o.link, "--strict")[1]
    print(
        f"after `{os.path.basename(command)}`: limit in the kernel: {seen[0]}; origin warns: {seen[1]}; check warns:"
        f" {seen[2]}"
    )
    stop(o.process)
    time.sleep(2)
    return seen


if trial(1, f"{SCRIPT} origin") != (False, True, True):
    failed("the control did not warn")
limit, warns, check_warns = trial(2, "nft flush ruleset")
verdict(not limit and not (warns and check_warns), "see above")
