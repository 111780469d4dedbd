"""While the servers are apart, the first moves a paid match to another competition and unlists it. The standby is
given a new title, and that request is sent twice.

"Every request can be repeated safely", and "Each changes another setting: both changes hold". Control: it is sent once.
"""

import time

from _serve import BOX, Viewer, encode, failed, join, pair, part, verdict


def trial(tag, nth, times):
    first, standby = pair(tag, nth)
    old = {"title": "Final", "tickets": True, "competition": "league", "public": True}
    match = first.add("final", **old)
    ticket = first.call("POST", "tickets", {"competition": "league"})[1]["ticket"]
    own = first.call("POST", "tickets", {"stream": "final"})[1]
    link = own["link"].replace(own["ticket"], ticket)
    part(first, standby)
    first.add("final", **{**old, "competition": "cup", "public": False})
    for _ in range(times):
        standby.add("final", **{**old, "title": "City v United"})
    join(first, standby)
    time.sleep(6)
    encode(tag + "-encoder", match)
    first.await_state("final", "live")
    viewer = Viewer(tag + "-viewer", link)
    time.sleep(8)
    now = first.show("final")["settings"]
    result = now["title"], now["competition"], now["public"]
    print(f"{tag}: it has {result}, and a league ticket played {len(viewer.plays())} generations")
    BOX.stop_all()
    return result == ("City v United", "cup", False)


if not trial("once", 1, 1):
    failed("the control lost a change")
both_hold = trial("twice", 3, 2)
verdict(not both_hold, "both changes hold" if both_hold else "repeating a request undid the other server's changes")
