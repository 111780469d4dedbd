"""A server's receipt for a deletion is an empty folder beside `streams.json`, which the manual's backup lacks. A lone
server deletes a recording by mistake, and it is put back. Later its disk is replaced, and `streams.json` and `streams/`
are restored. It deletes the recording again (P414; journals 1758 and 2552).

Conversely, a first server that is restored so counts its deletion twice, and a standby that was away never does it
(P451). Controls: the same, with `deleted/` restored too.
"""

import time

from _serve import BOX, encode, failed, pair, pictures_in, sh, verdict


def replace_disk(server, is_whole):
    server.terminate()
    kept = "*" if is_whole else "streams*"
    sh(f"mv {server.data} {server.data}.old && mkdir {server.data} && cp -a {server.data}.old/{kept} {server.data}")
    server.start().ready()
    time.sleep(7)


def record(tag, server):
    match = server.add("derby")
    encode(tag + "-encoder", match, seconds=5).wait(30)
    server.stream("end", "derby")
    time.sleep(3)
    return match


def restored(tag, nth, is_whole):
    server, _ = pair(tag, nth, start=False)
    server.role = []
    match = record(tag, server.start().ready())
    sh(f"cp -a {match['recording']} {tag}-copy")
    server.stream("remove", "derby", "--delete-recording").check_returncode()
    time.sleep(3)
    sh(f"mv -T {tag}-copy {match['recording']}")
    replace_disk(server, is_whole)
    BOX.stop_all()
    return pictures_in(match["recording"])


def missed(tag, nth, is_whole):
    first, standby = pair(tag, nth)
    match = record(tag, first)
    standby.terminate()
    first.stream("remove", match["id"], "--delete-recording").check_returncode()
    time.sleep(7)
    replace_disk(first, is_whole)
    standby.start().ready()
    time.sleep(7)
    BOX.stop_all()
    return pictures_in(f"{standby.data}/streams/derby")


control, fault = (restored("a", 1, True), missed("b", 3, True)), (restored("c", 5, False), missed("d", 7, False))
print(
    f"pictures of the restored recording, and of the deleted one: {control} with all files, {fault} with the manual's"
)
if control[0] < 100 or control[1]:
    failed("the control went wrong")
verdict(fault[0] < 100 or fault[1], f"the restored one has {fault[0]} pictures, and the deleted one {fault[1]}")
