"""A recording that is put back after a mistaken deletion is deleted again at the server's next start (P135).

It is copied as the manual says, deleted, and moved back to its folder, where `export` reads it. In the control the
server is not restarted.
"""

import os
import time

from _serve import Server, encode, failed, path, pictures_in, sh, verdict, wait_for


def trial(tag, nth, is_restarted):
    server = Server(tag, nth).start().ready()
    match = server.add("derby")
    folder = path(match["recording"])
    encode(tag + "-encoder", match, seconds=5).wait(30)
    server.stream("end", "derby")
    time.sleep(2)
    copy = path(tag + "-copy")
    sh(f"mkdir {copy} && cd {folder} && cp -a link input.ends log.ends input log {copy}")
    server.stream("remove", "derby", "--delete-recording")
    if not wait_for(lambda: not os.path.exists(folder), 20):
        failed("the recording was not deleted")
    time.sleep(2)
    os.rename(copy, folder)
    before = pictures_in(folder)
    if is_restarted:
        server.terminate()
        server.start().ready()
    time.sleep(3)
    after = pictures_in(folder)
    server.kill()
    print(f"{tag}: the restored recording had {before} pictures, and now has {after}")
    if before < 100:
        failed("the copy is not whole")
    return before - after


if trial("control", 1, False):
    failed("the control lost pictures")
lost = trial("restarted", 2, True)
verdict(lost, f"the start deleted {lost} pictures")
