"""A match is on at the standby, which may hold every place on the edge. The first server comes back, and hears it by
TCP but not by UDP. If its disk is new or was rolled back, it must leave the standby the whole budget.

Control: only its process was restarted, so it still has the half that the standby leaves to it.
"""

import re
import shutil
import time

from _serve import BOX, encode, failed, pair, path, said, sh, verdict, wait_for

BUDGET_MBIT = 8


def left_to_standby(disk, nth):
    flags = ["--edge", "http://11.99.0.1:8080", "--edge-budget", f"{BUDGET_MBIT}Mbit"]
    first, standby = pair(disk, nth, *flags)
    encode(disk + "-encoder", first.add("derby"), seconds=60)
    first.await_state("derby", "live")
    time.sleep(3)
    # A snapshot keeps each file's time of birth, as a hard link does.
    sh(f"cp -al {first.data} {disk}-snapshot")
    first.kill() if disk == "kept" else first.lose_power()
    if disk != "kept":
        shutil.rmtree(path(first.data))
    if disk == "old":
        shutil.move(path(f"{disk}-snapshot"), path(first.data))
    rule = f"ip daddr {{ {first.ip}, {standby.ip} }} udp dport 7350 drop"
    sh(f"nft 'table ip {disk}_disk {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}'")
    before = len(said(first.name))
    first.start().ready()

    def warning():
        return re.search(r"Meanwhile ([\d.]+) Mbit/s of the edge's budget", said(first.name)[before:])

    if not wait_for(warning, 25):
        failed(f"{disk}: it did not say what it leaves: {said(first.name)[before:]}")
    left = float(warning()[1])
    print(f"{disk}: it leaves {left} Mbit/s of {BUDGET_MBIT}")
    BOX.stop_all()
    return left


if left_to_standby("kept", 1) > BUDGET_MBIT * 0.6:
    failed("a restarted process has lost its share")
left = [left_to_standby("new", 3), left_to_standby("old", 5)]
verdict(min(left) < BUDGET_MBIT, f"with a new and an old disk it leaves {left} Mbit/s of {BUDGET_MBIT}")
