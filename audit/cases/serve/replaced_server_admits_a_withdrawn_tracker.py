"""U1 and U3, under `serve`. A tracker's key is withdrawn at both servers, and a match is played and ended. The first
server returns on an empty disk. It must go on refusing that tracker, and must have the replay when the standby is lost
20 s later.

Control: both before the disk is lost.
"""

import shutil
import time
from pathlib import Path

from _serve import BINARY, encode, failed, get, metrics, pair, path, run, spawn, verdict, wait_for

first, standby = pair("pair", 1, "--rewind", "3h")
key = run("tracker-key", "--data", first.data).stdout
Path(path("key")).write_text(key)
for server in (first, standby):
    run("tracker-key", "--data", server.data, "--withdraw", key.split()[1]).check_returncode()
spawn("tracker", [BINARY, "tracker", f"{standby.data}/link", "--key", "key", "--listen", "11.5.0.1:7351"])
match = first.add("derby", tickets=True)
encode("encoder", match)
encode("cup-encoder", first.add("cup"), seconds=8).wait(30)
first.stream("end", "cup")
time.sleep(4)


def trackers():
    return int(metrics(first.dashboard)['trackers{stream="derby"}'])


def has_replay(server):
    return wait_for(
        lambda: time.sleep(0.3) or b".bin" in get(server.address, "/cup/rewind/lease?at=0&rendition=0")[1], 8
    )


before = trackers(), has_replay(first) and has_replay(standby)
first.lose_power()
shutil.rmtree(path(first.data))
first.start().ready()
encode("encoder", match, sides=["main"])
time.sleep(20)
admitted = trackers()
standby.kill()
after = admitted, has_replay(first)
print(f"withdrawn trackers admitted, and whether there is a replay: {before} before, and {after} after")
if before != (0, True):
    failed("the control went wrong")
verdict(after != before, "the new disk caught up only on the list of matches" if after != before else "it caught up")
