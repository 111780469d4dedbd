"""The first server is paused for 30 s. A `PUT /api/streams/derby`, as by the manual's curl, hangs there. At the standby
the operator adds that rehearsal, removes it, and adds the real derby to a competition. The first server resumes.

"A request acts only on the match that had the name when it arrived", and is "refused after 20 s".
Control: the same, with no request left at the first server.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _pair import Viewer, clip, encode, failed, pair, said, verdict

clip("clip.mp4", seconds=60)
pool = ThreadPoolExecutor(4)
REHEARSAL = {"title": "Rehearsal", "tickets": True, "public": False}


def trial(tag, nth):
    first, standby = pair(tag, nth)
    first.pause()
    resumes = time.time() + 30
    held = tag == "held" and pool.submit(first.call, "PUT", "streams/derby", REHEARSAL, 120)
    time.sleep(5)
    standby.add("derby", **REHEARSAL)
    standby.call("DELETE", "streams/derby")
    match = standby.add("derby", title="City v United", tickets=True, competition="league")
    ticket = standby.call("POST", "tickets", {"competition": "league"})[1]["ticket"]
    encode(tag + "-encoder", match, ["standby"])
    time.sleep(resumes - time.time())
    first.resume()
    if held:
        status, answer = held.result()
        print(
            f"the request that was held for 30 s: {status} {answer.get('error') or answer['id']}; the real match is"
            f" {match['id']}"
        )
    time.sleep(4)
    viewer = Viewer(tag + "-viewer", f"{match['link']}&ticket={ticket}")
    time.sleep(8)
    now = standby.show(match["id"])
    print(
        f"{tag}: {now['settings']}, warnings {now['warnings']}. A season ticket:"
        f" {said(viewer.name).splitlines()[-1][:90]}"
    )
    return now["settings"] == match["settings"] and bool(viewer.plays())


control, is_kept = pool.map(trial, ["control", "held"], [1, 3])
if not control:
    failed("the control lost its settings, or did not play")
verdict(
    not is_kept,
    "the real match keeps its settings" if is_kept else "the rehearsal's request replaced the real match's settings",
)
