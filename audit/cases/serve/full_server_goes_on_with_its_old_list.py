"""Another program fills the first server's disk. The two servers can still reach each other. The standby deletes the
trial derby, adds the real one, and removes a replay. The first server hears of all that every second, but cannot save
it, so it goes on answering from its old list, and stays ready.

"Either server takes any request"; a fault "may cost time, but never a right answer". A refusal would do.
Control: the disk is not filled.
"""

import os
import time

from _serve import BOX, encode, failed, get, pair, path, sh, verdict


def trial(tag, nth, is_full):
    first, standby = pair(tag, nth, "--rewind", "1h", start=False)
    os.mkdir(path(first.data))
    sh(f"mount -t tmpfs -o size=200m tmpfs {first.data}")
    first.start(), standby.start(), first.ready(), standby.ready()
    encode(tag + "-encoder", first.add("cup"), seconds=5).wait(30)
    first.stream("end", "cup")
    old = first.add("derby", title="Trial", tickets=True)
    time.sleep(20)
    if is_full:
        sh(f"cat /dev/zero > {first.data}/filler || true")
    standby.call("DELETE", f"streams/{old['id']}?recording=delete")
    standby.call("DELETE", "streams/cup")
    standby.add("derby", title="Real", tickets=True)
    time.sleep(10)
    stem = old["id"].split(".")[0]
    questions = {
        "lists of the deleted match": lambda: stem in str(first.call("GET", "streams")),
        "tickets for it": lambda: stem in str(first.call("POST", "tickets", {"stream": "derby"})),
        "leases on the removed replay": lambda: b".bin" in get(first.address, "/cup/rewind/lease?at=0&rendition=0")[1],
    }
    stale = dict.fromkeys(questions, 0)
    for _ in range(50):
        time.sleep(0.37)
        for name, is_stale in questions.items():
            stale[name] += is_stale()
    print(f"{tag}: of 50, {stale}; /readyz gives {get(first.dashboard, '/readyz', '127.0.0.1')[0]}; {first.warnings()}")
    BOX.stop_all()
    return sum(stale.values())


if trial("control", 1, False):
    failed("the control got stale answers")
stale = trial("full", 3, True)
verdict(stale, f"{stale} answers came from a list that the server knew to be old")
