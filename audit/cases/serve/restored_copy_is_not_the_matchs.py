"""An ended match is copied as recording.md says: `link`, `input.ends`, `log.ends`, `input` and `log`. Its key and
`streams.json` are copied too. The disk is lost, and all that is put back where it was.

The match must have its replay again, the API's `recording` "always gives" its folder, and a confirmed deletion must
delete it (P451). Control: the whole folder is copied.
"""

import os
import shutil
import time

from _serve import BOX, Server, encode, failed, get, path, pictures_in, sh, verdict, wait_for


def trial(tag, nth, files):
    server = Server(tag, nth, "--rewind", "1h").start().ready()
    match = server.add("derby")
    encode(tag + "-encoder", match, seconds=6).wait(30)
    server.stream("end", "derby")
    time.sleep(5)
    server.terminate()
    folder, copy = f"{tag}/streams/derby", path(tag + "-copy")
    sh(f"mkdir -p {copy}/streams/derby && cp -a {tag}/streams.json {copy}")
    sh(f"cd {folder} && cp -a {files} {copy}/streams/derby")
    shutil.rmtree(path(tag))
    os.rename(copy, path(tag))
    server.start().ready()
    lease = "/derby/rewind/lease?at=0&rendition=0"
    has_replay = wait_for(lambda: time.sleep(0.3) or b".bin" in get(server.address, lease)[1], 8)
    named = pictures_in(server.show("derby")["recording"])
    status = server.call("DELETE", f"streams/{match['id']}?recording=delete")[0]
    time.sleep(7)
    left = pictures_in(folder)
    print(f"{tag}: replay: {has_replay}; `recording` has {named} pictures; deleting gave {status} and left {left}")
    BOX.stop_all()
    return has_replay and named >= 100 and not left


if not trial("control", 1, "*"):
    failed("the control went wrong")
is_known = trial("as-documented", 2, "key link input.ends log.ends input log")
verdict(not is_known, "the restored recording is " + ("the match's" if is_known else "neither replayed nor deleted"))
