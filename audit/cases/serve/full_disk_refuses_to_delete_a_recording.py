"""On a full disk, `stream remove --delete-recording` is refused, so the API cannot make room for the next match.

In the control the disk is not filled.
"""

import atexit
import os

from _serve import Server, encode, failed, path, sh, verdict, wait_for


def is_deleted(tag, nth, is_filled):
    sh(f"mkdir {tag} && mount -t tmpfs -o size=20000000 tmpfs {tag}")
    atexit.register(sh, f"umount --lazy {tag}")
    server = Server(tag, nth).start().ready()
    match = server.add("derby")
    encode(tag + "-encoder", match, seconds=4).wait(30)
    server.stream("end", "derby")
    server.terminate()
    server.start().ready()
    if is_filled:
        sh(f"head -c 30000000 /dev/zero > {tag}/other || true")
    print(tag, server.call("DELETE", f"streams/{match['id']}?recording=delete"))
    return wait_for(lambda: not os.path.exists(path(match["recording"])), 8)


if not is_deleted("control", 1, False):
    failed("the control's recording stays")
stays = not is_deleted("full", 2, True)
verdict(stays, "the recording stays" if stays else "the recording is deleted")
