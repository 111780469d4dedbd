"""Two matches are added while the first server's clock is a day fast. It is put right, and the servers are later
parted. With both clocks right, the earlier of two titles holds, and a repeated request undoes the other server's
change to another setting (P199, P240).

Control: the clock was never fast. It needs faketime.
"""

import time

from _serve import BOX, failed, join, pair, part, verdict


def trial(tag, nth, offset):
    first, standby = pair(tag, nth, start=False)
    first.wrap, first.env = ["faketime", "-m", "-f", offset], {"FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    first.start(), standby.start(), first.ready(), standby.ready()
    first.add("derby", title="Old"), first.add("cup", title="Old")
    first.kill()
    time.sleep(1)
    first.wrap = []
    first.start().ready()
    part(first, standby)
    first.add("derby", title="Wrong")
    first.add("cup", title="Old", public=False)
    standby.add("derby", title="Right")
    for _ in range(2):
        standby.add("cup", title="New")
    join(first, standby)
    time.sleep(8)
    result = first.show("derby")["title"], first.show("cup")["settings"]["public"]
    print(f"{tag}: the derby's title, and whether the cup is public: {result}")
    BOX.stop_all()
    return result == ("Right", False)


if not trial("control", 1, "+0"):
    failed("the control lost a change")
holds = trial("fast", 3, "+1d")
verdict(not holds, "every change holds" if holds else "a confirmed change gave way")
