"""While two servers are apart, a final is put into the league by mistake at the first. Two seconds later it is given
its own settings again at the standby, which confirms them.

"What each confirms is kept when they meet": the later must hold, or at least a warning must give it. Otherwise a
league's ticket opens the final. Control: the later request names a third competition.
"""

import time

from _serve import BOX, Viewer, encode, failed, join, pair, part, verdict


def trial(tag, nth, later):
    first, standby = pair(tag, nth)
    first.add("derby", tickets=True, competition="league")
    match = first.add("final", tickets=True, competition="cup")
    ticket = first.call("POST", "tickets", {"competition": "league"})[1]["ticket"]
    part(first, standby)
    first.add("final", tickets=True, competition="league")
    time.sleep(2)
    confirmed = standby.add("final", tickets=True, competition=later)["settings"]["competition"]
    join(first, standby)
    time.sleep(6)
    shown = [it.show("final") for it in (first, standby)]
    encode(tag + "-encoder", match)
    first.await_state("final", "live")
    viewer = Viewer(tag + "-viewer", f"{match['link']}&ticket={ticket}")
    time.sleep(8)
    played = len(viewer.plays())
    BOX.stop_all()
    return (
        confirmed,
        [it["settings"]["competition"] for it in shown],
        [w for w in shown[0]["warnings"] if "apart" in w],
        played,
    )


results = {"control": trial("control", 1, "shield"), "put-back": trial("put-back", 3, "cup")}
for tag, (confirmed, held, warnings, played) in results.items():
    print(
        f"{tag}: {confirmed} was confirmed last, and the servers have {held}, with {len(warnings)} warnings. A league's"
        f" ticket played {played} generations"
    )
is_lost = {tag: held != [confirmed] * 2 and not warnings for tag, (confirmed, held, warnings, _) in results.items()}
if is_lost["control"] or results["control"][3]:
    failed("the control went wrong")
verdict(
    is_lost["put-back"], "the later request was lost in silence" if is_lost["put-back"] else "the later request is kept"
)
