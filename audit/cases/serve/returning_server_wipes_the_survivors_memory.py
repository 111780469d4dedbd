"""The standby is down. The first server ends a derby and adds a final, and so keeps a copy of its list in memory. It
then crashes, and loses streams.json, though its machine stays up. It is started again, and so is the standby.

It "catches up from that after a crash or a restart", so the derby must stay over, and the final keep its link.
Control: the same with an old streams.json in place of none.
"""

import os
import time
from pathlib import Path

from _serve import BOX, Viewer, encode, failed, pair, path, verdict


def trial(tag, nth, is_lost):
    first, standby = pair(tag, nth)
    file = Path(path(f"{first.data}/streams.json"))
    derby, old = first.add("derby"), file.read_bytes()
    standby.lose_power()
    first.stream("end", "derby")
    final = first.add("final", tickets=True)
    time.sleep(4)
    first.kill()
    if not os.listdir(path(first.name + ".memory")):
        failed("there is no copy in memory")
    file.unlink() if is_lost else file.write_bytes(old)
    first.start()
    time.sleep(2.5)
    standby.start()
    time.sleep(3)
    first.ready(), standby.ready()
    encode(tag + "-encoder", derby)
    viewer = Viewer(tag + "-viewer", derby["link"])
    time.sleep(8)
    result = first.show("derby")["state"], len(viewer.plays()), first.show("final").get("link") == final["link"]
    BOX.stop_all()
    return result


results = {"old": trial("old", 1, False), "lost": trial("lost", 3, True)}
for tag, (state, played, has_final) in results.items():
    print(
        f"the file is {tag}: the derby that was ended is {state}, and played {played} generations. The final is"
        f" {'kept' if has_final else 'gone'}"
    )
if results["old"] != ("over", 0, True):
    failed("the control went wrong")
is_lost = results["lost"] != results["old"]
verdict(is_lost, "the copy in memory was deleted unread" if is_lost else "it caught up from memory")
