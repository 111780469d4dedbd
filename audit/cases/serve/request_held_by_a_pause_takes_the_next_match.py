"""The first server is paused for 20 s during a rehearsal. `stream remove derby --delete-recording` hangs there, so it
is given to the standby too. The real derby is then added there, and goes on air. The first server resumes. Twelve
other matches get the same, with a plain `DELETE /api/streams/NAME`, in four more pauses.

"A request acts only on the match that had the name when it arrived." Control: the same pauses, with every request
given only to the standby.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _serve import BOX, clip, encode, failed, pair, pictures_in, verdict

clip("clip.mp4")
pool = ThreadPoolExecutor(8)


def trial(tag, nth, asks_first):
    first, standby = pair(tag, nth)
    first.add("derby", title="Rehearsal")
    first.pause()
    resumes = time.time() + 20
    held = asks_first and pool.submit(first.stream, "remove", "derby", "--delete-recording")
    time.sleep(2)
    standby.stream("remove", "derby", "--delete-recording")
    match = standby.add("derby", title="The real match")
    encode(tag + "-encoder", match, sides=["standby"])
    time.sleep(max(4, resumes - time.time()))
    before = pictures_in(match["recording"])
    first.resume()
    if held:
        print(f"the command that was held up: {held.result().stdout}{held.result().stderr}", end="")
    time.sleep(12)
    after, state = pictures_in(match["recording"]), standby.show("derby").get("state", "gone")

    def replace(name):
        standby.call("DELETE", f"streams/{name}")
        return standby.add(name, title="The real match")["id"]

    gone = 0
    for turn in range(4):
        names = [first.add(f"cup-{turn}-{it}", title="Rehearsal")["name"] for it in range(3)]
        first.pause()
        held = [pool.submit(first.call, "DELETE", f"streams/{it}") for it in names if asks_first]
        time.sleep(1.5)
        ids = list(pool.map(replace, names))
        first.resume()
        [it.result() for it in held]
        time.sleep(3)
        gone += sum("state" not in standby.show(it) for it in ids)
    print(f"{tag}: the real derby is {state}. Its {before} pictures are now {after}. Of 12 others, {gone} are gone")
    BOX.stop_all()
    if not before:
        failed("the real derby was not recorded")
    return state == "live" and after >= before and not gone


if not trial("control", 1, False):
    failed("the control lost a match")
is_whole = trial("asked-both", 3, True)
verdict(not is_whole, "the real matches go on" if is_whole else "a request for the rehearsal took the next match")
