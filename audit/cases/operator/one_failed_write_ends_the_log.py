"""An origin's standard error goes to a file on another disk, which is full for a few seconds. It never writes a line
again, warnings included. P78, P79.

The control's disk always has room.
"""

import time

from _common import BINARY, BOX, failed, path, sh, spawn, stop, verdict


def trial(n, fills):
    sh(f"mkdir logs{n} && mount -t tmpfs -o size=256k tmpfs logs{n}")
    command = (
        f"exec {BINARY} origin --data origin{n} --config {n}.toml --listen 11.{n}.0.1:7350 --input"
        f" rtmp://127.0.0.1:193{n} --log-format json 2>>logs{n}/log"
    )
    open(path(f"{n}.toml"), "w").write('[origin]\ncap = "20Mbit"\n')
    process = spawn("origin", ["sh", "-c", command])
    time.sleep(3)
    if fills:
        sh(f"head -c 1M /dev/zero > logs{n}/filler || true")
        time.sleep(20)
        sh(f"rm logs{n}/filler")
    before = len(BOX.read(f"logs{n}/log"))
    open(path(f"{n}.toml"), "w").write('[origin]\ncap = "twenty"\n')
    time.sleep(12)
    later = BOX.read(f"logs{n}/log")[before:]
    print(
        f"disk was full: {fills}; origin runs: {process.poll() is None}; lines in the next 12 s:"
        f" {len(later.splitlines())}"
    )
    stop(process)
    sh(f"umount -l logs{n}")
    return "settings_refused" in later


trial(1, False) or failed("the control logged no warning")
verdict(not trial(2, True), "see above")
