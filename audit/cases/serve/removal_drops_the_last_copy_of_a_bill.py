"""The standby is down during a match, and then the first server's disk is replaced, so only their lists have the bill.
`stream remove`, which keeps the recording, must not drop it from `report`. Deleting the recording must (P48).
Control: the report before the removal."""

import json
import time

from _serve import Viewer, clip, encode, failed, pair, run, sh, verdict

first, standby = pair("p", 1)
film = clip("film.mp4", 15, 1000)


def play(name, seconds):
    match = first.add(name)
    for nth in range(4):
        Viewer(f"{name}-{nth}", match["link"], "--peers", "none")
    encode("encoder", match, seconds=seconds, file=film).wait(60)
    first.stream("end", name)
    time.sleep(8)


def played():
    time.sleep(3)
    return json.loads(run("report", first.data, standby.data, "--json").stdout)["played_bytes"]


standby.terminate()
play("derby", 14)
standby.start().ready()
time.sleep(3)
first.lose_power()
sh(f"rm -rf {first.data}")
first.start().ready()
play("cup", 4)
derby, before = first.show("derby")["summary"]["played_bytes"], played()
if not 0.3 * before < derby <= before:
    failed(f"the match has {derby} bytes, and the report {before}")
its_id = first.show("derby")["id"]
first.stream("remove", "derby")
removed = played()
first.stream("remove", its_id, "--delete-recording")
deleted = played()
verdict(
    removed != before or deleted != before - derby,
    f"of {before} bytes, the report has {removed} after the removal, and {deleted} after the deletion of {derby}",
)
