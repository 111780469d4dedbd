"""A firewall passes UDP between two origins, but not TCP. They hear each other, and look like a sound pair. A seller
is dropped on the first. Neither warns, `check` finds nothing new, and that seller sells after the takeover (P74).

docs/broadcaster/operating.md: "Edit the standby's file too, or both warn of `settings_differ`." The control has no
firewall. It needs real root, since the firewall tells the origins from others by their group.
"""

import os
import time

from _common import check, failed, problems, sh, verdict
from _sellers import pair, start

OUTSIDER = 4243


def attempt(nth, is_blocked):
    """Whether the operator was told of anything new, and whether the dropped seller's ticket plays."""
    first, standby = pair(nth)
    start(first.configure("shop", "other"), standby.configure("shop", "other"))
    if is_blocked:
        both = ", ".join(it.address.split(":")[0] for it in (first, standby))
        rule = f"meta skgid != {OUTSIDER} ip daddr {{ {both} }} tcp dport 7350 drop"
        sh(f"nft 'table ip firewall {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}'")
    first.configure("shop")
    time.sleep(20)
    os.setegid(OUTSIDER)
    status, findings = check(first.sell("shop"))
    warned = set(first.warnings() + standby.warnings()) - {"no_sound"}  # The feed has none.
    print(f"blocked: {is_blocked}; warnings: {warned}; check exits {status} {problems(findings)}", flush=True)
    first.kill()
    standby.await_air()
    admits = standby.admits("other")
    os.setegid(0)
    standby.kill()
    return bool(status or warned), admits


if attempt(1, False) != (True, False):
    failed("the control did not warn, or let the dropped seller in")
is_told, admits = attempt(2, True)
verdict(admits and not is_told, f"the operator was told: {is_told}; the dropped seller's ticket plays: {admits}")
