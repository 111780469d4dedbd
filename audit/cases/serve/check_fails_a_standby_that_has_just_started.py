"""`check`, right after a match is added on both servers, says that the standby's TCP port leads to another program.

The standby has confirmed the match, and begins to serve a moment later. The control waits for that.
"""

import time

from _serve import BOX, failed, pair, run, verdict


def is_blamed(nth, waits):
    first, standby = pair(f"pair{nth}", nth, start=False)
    first.role, role = [], first.role
    first.start().ready().terminate()
    first.role = role
    standby.start()
    time.sleep(1.2)
    match = first.start().ready().add("derby")
    if waits:
        standby.ready()
    said = run("check", match["link"]).stdout
    BOX.stop_all()
    return match["on_standby"] and "answers 404" in said


if is_blamed(1, True):
    failed("the control was blamed")
blamed = sum(is_blamed(nth, False) for nth in (3, 5, 7))
verdict(blamed, f"the standby's port was blamed {blamed} times of 3")
