#!/usr/bin/env python3
"""Once a match is removed, our nginx repeats its last yes without limit, to a ticket that has expired (P282, P526).

A player with a ticket for 25 s has a replay's playlist, and asks for it again every 5 s. The match is removed with its
recording, or in the control it is not. 75 s later the player should get nothing.
"""

import time

from _hls import clip, failed, get, served, together, variants, verdict

clip(12)


def trial(name, is_removed):
    site, _ = served(name, pair=False)
    site.publish(site.stream("add final --tickets")).wait(40)
    site.stream("end final")
    time.sleep(10)
    ticket, home = site.stream("ticket final --valid 25s")["ticket"], site.address(1)
    url = variants(f"{site.edge}/final/hls/master.m3u8?ticket={ticket}", home)[1][0]
    statuses = [get(url, home)[0]]
    if is_removed:
        site.stream("remove final --delete-recording")
    statuses += [time.sleep(5) or get(url, home)[0] for _ in range(15)]
    print(f"{name}: every 5 s the playlist gave {statuses}")
    if statuses[0] != 200:
        failed("the player was never let in")
    return statuses[-1] == 200


control, is_there = together(lambda: trial("kept", False), lambda: trial("removed", True))
if control:
    failed("the control's player was not refused")
verdict(
    is_there, f"50 s after its ticket expired, the player {'still gets' if is_there else 'is refused'} the playlist"
)
