"""`streams.json` is restored from before a match was added, and `stream add ID` is run as matches.md says. If the
match's name has over 31 characters, it comes back under a shortened name, with a new, empty folder: its page is gone,
and `recording` has no video (P447, P461).

Control: a shorter name.
"""

import time

from _serve import BOX, Server, encode, failed, pictures_in, sh, verdict


def trial(tag, nth, name):
    server = Server(tag, nth, "--rewind", "3h").start().ready()
    sh(f"cp {tag}/streams.json {tag}.copy")
    match = server.add(name, tickets=True)
    encode(tag + "-encoder", match, seconds=5).wait(30)
    time.sleep(2)
    server.terminate()
    sh(f"cp {tag}.copy {tag}/streams.json")
    again = server.start().ready().add(match["id"], tickets=True)
    time.sleep(1)
    pictures, code = pictures_in(again["recording"]), server.status(name).get("code", 200)
    print(
        f"{name}: it is called {again['name']}; {again['recording']} has {pictures} pictures; its status gives {code}"
    )
    BOX.stop_all()
    return again["name"] == name and pictures >= 100 and code == 200


if not trial("control", 1, "city-v-united"):
    failed("the control did not come back")
is_back = trial("long", 2, "manchester-city-v-manchester-united")
verdict(not is_back, "it is back" if is_back else "it has neither its name nor its recording")
