"""A match's folder is moved away soon after its rehearsal. As the stream stops, its recorder makes a bare folder under
the old name. The match goes to another, so `export streams/NAME`, as matches.md gives it, finds nothing, and a
deletion leaves the stub (journal 2555).

Control: the folder is moved while the server is stopped.
"""

import os
import time

from _serve import Server, encode, failed, path, pictures_in, run, sh, verdict


def trial(tag, nth, is_running):
    server = Server(tag, nth).start().ready()
    match, folder = server.add("cup"), f"{tag}/streams/cup"
    encode(tag + "-rehearsal", match, seconds=4).wait(30)
    time.sleep(2)
    is_running or server.terminate()
    sh(f"mv {folder} {tag}-moved")
    is_running or server.start().ready()
    time.sleep(2)
    encode(tag + "-match", match, seconds=8).wait(30)
    time.sleep(2)
    pictures, said = pictures_in(folder), run("export", folder, "--output", f"{tag}.ts").stderr
    server.stream("remove", "cup", "--delete-recording").check_returncode()
    time.sleep(3)
    print(f"{tag}: {pictures} pictures, {said!r}; a deletion leaves {os.listdir(path(f'{tag}/streams'))}")
    return pictures


if trial("stopped", 1, False) < 190:
    failed("the control's match was not recorded")
pictures = trial("running", 2, True)
verdict(pictures < 190, f"the match's folder has {pictures} pictures of 200")
