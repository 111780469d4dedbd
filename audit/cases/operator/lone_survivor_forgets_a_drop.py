"""A seller is dropped on the first origin, and the standby follows. The first is lost for good, so the survivor is
restarted without `standby-for`. The dropped seller sells again, and nothing warns (P68, P112).

docs/broadcaster/operating.md: "Adding or dropping a seller on either origin holds on both". The control keeps
`standby-for` at the restart.
"""

import time

from _common import failed, get, verdict, wait_for
from _sellers import pair, start


def attempt(nth, is_alone):
    first, standby = pair(nth)
    start(first.configure("shop", "other"), standby.configure("shop", "other"))
    first.configure("shop")
    time.sleep(4)
    first.kill(), standby.kill()
    if is_alone:
        standby.role = ""
    standby.configure("shop", "other").start()
    if not wait_for(lambda: get(standby.dashboard, "/readyz")[0] == 200, 75):
        failed("the survivor is not ready")
    if not standby.admits("shop"):
        failed("a sound seller was refused")
    admits = standby.admits("other")
    print(f"alone: {is_alone}; the dropped seller's ticket plays: {admits}; warnings: {standby.warnings()}", flush=True)
    standby.kill()
    return admits


if attempt(1, False):
    failed("the control let the dropped seller in")
admits = attempt(2, True)
verdict(admits, f"the dropped seller's ticket plays: {admits}")
