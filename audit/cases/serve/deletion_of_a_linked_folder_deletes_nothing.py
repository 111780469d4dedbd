"""An ended match is moved to another disk, and a symbolic link is left. The server replays it from there. Its deletion
is confirmed, and the log says "Deleted", but only the link goes (P451). A refusal or a warning would do.

Control: the folder is not moved.
"""

import time

from _serve import BOX, Server, encode, failed, pictures_in, sh, verdict


def trial(tag, nth, is_moved):
    server, folder = Server(tag, nth, "--rewind", "3h").start().ready(), f"{tag}/streams/derby"
    encode(tag + "-encoder", server.add("derby"), seconds=5).wait(30)
    server.stream("end", "derby")
    time.sleep(2)
    server.terminate()
    if is_moved:
        sh(f"mv {folder} archive && ln -s $PWD/archive {folder}")
        folder = "archive"
    server.start().ready()
    done = server.stream("remove", "derby", "--delete-recording")
    time.sleep(9)
    left, warns = pictures_in(folder), "stream_failed" in str(server.warnings())
    print(f"{tag}: {done.stdout.strip()} {done.stderr.strip()}; {left} pictures are left; it warns: {warns}")
    BOX.stop_all()
    return done.returncode == 0 and left and not warns


if trial("control", 1, False):
    failed("the control's recording stays")
stays = trial("linked", 2, True)
verdict(stays, "a confirmed deletion deleted nothing" if stays else "the answer was true")
