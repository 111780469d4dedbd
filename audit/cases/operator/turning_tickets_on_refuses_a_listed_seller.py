"""Tickets are turned on with one seller in both files. The standby is restarted, and then the first origin is stopped.
The standby refuses that seller's buyers for as long as the first is away (P68, P112).

docs/broadcaster/tickets.md: "To turn tickets on or off, restart both origins." The control stops the first origin
before the standby is restarted, so that the two do not meet.
"""

import time

from _common import failed, verdict
from _sellers import pair, start


def attempt(nth, they_meet):
    first, standby = pair(nth)
    start(first.configure(paid=False), standby.configure(paid=False))
    first.configure("shop"), standby.configure("shop")
    standby.kill()
    if not they_meet:
        first.kill()
    standby.start()
    time.sleep(5)
    first.kill()
    standby.await_air()
    admits = standby.admits("shop")
    print(f"they meet: {they_meet}; the shop's ticket plays: {admits}; warnings: {standby.warnings()}", flush=True)
    standby.kill()
    return admits


if not attempt(1, False):
    failed("the control's ticket was refused")
admits = attempt(2, True)
verdict(not admits, f"a ticket of the seller that both files list plays: {admits}")
