"""A copy of `streams.json` no longer restores the keys of a match that was added after it was taken.

The manual says to copy the file once, since "every stream's keys follow from the secret in it". A paid match is then
added, and a ticket is sold. The file is lost, the copy is put back, and the match is added again, by id or else by
name. Its link, its encoder's key and the sold ticket must work. The control's copy is taken after the match was
added.
"""

import shutil
import time

from _serve import Server, Viewer, encode, failed, path, said, verdict, wait_for


def trial(tag, nth, is_copied_early):
    server, file, copy = Server(tag, nth).start().ready(), path(f"{tag}/streams.json"), path(f"{tag}.copy")
    server.add("derby")
    shutil.copy(file, copy)
    before = server.add("final", tickets=True)
    sold = server.call("POST", "tickets", {"stream": "final", "valid": "3days"})[1]
    if not is_copied_early:
        shutil.copy(file, copy)
    server.lose_power()
    shutil.copy(copy, file)
    server.start().ready().call("PUT", f"streams/{before['id']}", {"tickets": True})
    after = server.add("final", tickets=True)
    encode(tag + "-encoder", before, ["main"], seconds=20)
    time.sleep(2)
    buyer = Viewer(tag + "-buyer", sold["link"])
    wait_for(lambda: time.sleep(0.2) or len(buyer.plays()) > 5, 12)
    changed = [it for it in ("link", "publish", "audiences", "recording") if before[it] != after[it]]
    print(f"{tag}: changed {changed}; the buyer played {len(buyer.plays())}; {said(buyer.name)[-200:]!r}")
    return changed or not buyer.plays()


if trial("control", 1, False):
    failed("even a fresh copy did not restore the match")
verdict(trial("fault", 2, True), "whether a restored list loses a later match's link, keys and tickets")
