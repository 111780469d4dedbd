"""The server runs as a user of its own, as under systemd, and root withdraws a tracker's key with a umask of 027.
The command succeeds in silence, but the server cannot read the new file. The tracker stays, and the next start fails.

The control has a umask of 022. It breaks P172 and P408.
"""

import time

from _kit import BINARY, BOX, ORIGIN, PROCESSES, TOKEN, api, ask, encoder, failed, sh, spawn, stop, until, verdict

TRACKER = "11.1.1.1:7350"
sh(f"chmod 755 . && cp {BINARY} swarmcast")


def trial(umask):
    def start():
        line = f"serve --data {umask} --listen {ORIGIN} --input srt://11.1.0.1:9000 --cap 100Mbit --api-token {TOKEN}"
        return spawn(umask, f"setpriv --reuid 65534 --regid 65534 --clear-groups ./swarmcast {line}".split())

    def is_listed():
        return TRACKER.encode() in ask(ORIGIN, "/final/trackers")[2]

    sh(f"install -d -o 65534 -g 65534 {umask}")
    server = start()
    encoder("red", api("PUT", "streams/final", {"tickets": True})["publish"]["main"])
    sh(f"{BINARY} tracker-key --data {umask} > tracker-key")
    spawn("tracker", [BINARY, "tracker", f"{umask}/link", "--key", "tracker-key", "--listen", TRACKER])
    if not until(is_listed, 30):
        failed("the tracker was never listed")
    key_id = BOX.read("tracker-key").split()[1]
    is_confirmed = BOX.run("tracker-key", "--data", umask, "--withdraw", key_id, umask=int(umask, 8)).returncode == 0
    stays = not until(lambda: not is_listed(), 15)
    stop(server)
    server = start()
    time.sleep(3)
    outcome = {"confirmed": is_confirmed, "still listed": stays, "restart fails": server.poll() is not None}
    stop(*PROCESSES)
    return outcome


control, strict = trial("022"), trial("027")
if list(control.values()) != [True, False, False]:
    failed(f"the control gave {control}")
print(f"control: {control}")
verdict(strict["confirmed"] and strict["still listed"] or strict["restart fails"], f"with 027: {strict}")
