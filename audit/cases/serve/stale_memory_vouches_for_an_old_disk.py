"""The survivor's copy is named by the token and the folder's real path, so it is never cleared once either has changed.
The servers are stopped in turn, and the token is replaced, or the data folder is copied to a new disk. A match is then
ended on both. Later the first server goes back to its old disk, which has the old token in its config file. The stale
copy lets it serve at once, and the ended match is live again (P201, P241). With the token, the other server is running.

Control: the same old disk, with neither change.
"""

import time

import _serve
from _serve import BOX, Viewer, clip, encode, failed, pair, sh, verdict

OLD_TOKEN = _serve.TOKEN
clip("clip.mp4", 10)


def trial(tag, nth):
    first, standby = pair(tag, nth)
    match = first.add("derby")
    standby.terminate()
    time.sleep(5)
    first.terminate()
    sh(f"cp -a {first.data} {tag}.old")
    if tag == "token":
        _serve.TOKEN = OLD_TOKEN[::-1]
    if tag == "moved":
        sh(f"mv {first.data} {tag}.new && ln -s {tag}.new {first.data}")
    first.start(), standby.start(), first.ready(), standby.ready()
    if not first.call("POST", "streams/derby/end")[1].get("on_standby"):
        failed("the end did not reach both")
    first.kill()
    if tag != "token":
        standby.kill()
    _serve.TOKEN = OLD_TOKEN
    sh(f"rm -r {first.data} && mv {tag}.old {first.data}")
    first.start()
    time.sleep(6)
    viewer = Viewer(tag + "-viewer", match["link"])
    encode(tag + "-encoder", match, sides=["main"])
    time.sleep(8)
    status, answer = first.call("GET", "streams/derby")
    print(f"{tag}: the API gives {status} and {answer.get('state')}; a viewer played {len(viewer.plays())} generations")
    BOX.stop_all()
    return status == 200 and answer["state"] != "over"


if trial("control", 1):
    failed("the control's match came back")
back = [tag for tag, nth in (("token", 3), ("moved", 5)) if trial(tag, nth)]
verdict(back, f"the ended match came back in {back}")
