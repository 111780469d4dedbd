"""Who has done a deletion is noted by role, and not by disk. A lone server deletes a recording by mistake, and it is
put back from a copy. Later the server moves to a new machine, and the old one stays as its standby, which deletes the
restored recording again (P414; journals 1751 and 1758).

Conversely, a standby that missed a deletion and is then made the first server never does it (P451).
Controls: the same, with the roles kept.
"""

import time

from _serve import BOX, encode, failed, pair, pictures_in, sh, verdict


def give_roles(first, standby):
    first.role, standby.role = ["--standby", standby.address], ["--standby-for", first.address]
    first.start(), standby.start(), first.ready(), standby.ready()
    time.sleep(7)


def restored(tag, nth, swaps):
    old, new = pair(tag, nth, start=False)
    old.role = []
    match = old.start().ready().add("derby")
    encode(tag + "-encoder", match, seconds=5).wait(30)
    old.stream("end", "derby")
    time.sleep(3)
    sh(f"cp -a {match['recording']} {tag}-copy")
    old.stream("remove", "derby", "--delete-recording").check_returncode()
    time.sleep(7)
    sh(f"mv -T {tag}-copy {match['recording']}")
    old.terminate()
    give_roles(*((new, old) if swaps else (old, new)))
    BOX.stop_all()
    return pictures_in(match["recording"])


def missed(tag, nth, swaps):
    first, standby = pair(tag, nth)
    match = first.add("derby")
    encode(tag + "-encoder", match, seconds=5).wait(30)
    first.stream("end", "derby")
    time.sleep(3)
    standby.terminate()
    first.stream("remove", match["id"], "--delete-recording").check_returncode()
    time.sleep(7)
    first.terminate()
    give_roles(*((standby, first) if swaps else (first, standby)))
    BOX.stop_all()
    return pictures_in(f"{standby.data}/streams/derby")


control, fault = (restored("a", 1, False), missed("b", 3, False)), (restored("c", 5, True), missed("d", 7, True))
print(f"pictures of the restored recording, and of the deleted one: {control} with the roles kept, {fault} changed")
if control[0] < 100 or control[1]:
    failed("the control went wrong")
verdict(fault[0] < 100 or fault[1], f"the restored one has {fault[0]} pictures, and the deleted one {fault[1]}")
