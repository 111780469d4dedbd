"""The password that nginx shows to trackers outlasts a withdrawal, so a former tracker can take leases at the others.

The control is the same request with another password.
"""

import re
import time

from _kit import BINARY, BOX, WITH_EDGE, ask, failed, origin, run, sh, spawn, until, verdict

TRACKER = "11.1.1.1:7350"
origin("match", "red", f"{WITH_EDGE} --tracker {TRACKER}", 60)
sh(f"{BINARY} tracker-key --data match > kept && {BINARY} tracker-key --data match > stolen")
spawn("tracker", [BINARY, "tracker", "match/link", "--key", "kept", "--listen", TRACKER])
known = re.findall(r"Swarmcast-Hls-Key (\w+)", BOX.read("match/edge-nginx.conf"))[-1]


def leases(password):
    headers = {"Swarmcast-Hls-Key": password, "X-Forwarded-For": "11.5.0.1"}
    return ask(TRACKER, "/hls/master.m3u8", "11.6.0.1", headers=headers)[0] == 302


if not until(lambda: leases(known), 30) or leases("0" * 32):
    failed("the tracker does not go by the password")
if run("tracker-key", "--data", "match", "--withdraw", BOX.read("stolen").split()[1]).returncode:
    failed("the key was not withdrawn")
time.sleep(5)
verdict(leases(known), "whether the password works after a withdrawal")
