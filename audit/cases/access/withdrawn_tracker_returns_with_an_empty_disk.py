"""U1. A tracker's key is withdrawn at both servers of a pair. One comes back on an empty disk, catches up, and takes
that tracker again, which then lets viewers of a paid match in. The control comes back on its own disk. It breaks P408.
"""

from _kit import BINARY, BOX, ORIGIN, STANDBY, api, ask, encoder, failed, run, serve, sh, spawn, stop, until, verdict

TRACKER = "11.1.1.1:7350"
first = serve("first", f"--standby {STANDBY}")
serve("second", f"--standby-for {ORIGIN}", 2)
final = api("PUT", "streams/final", {"tickets": True})
feed = encoder("red", final["publish"]["main"])
sh(f"{BINARY} tracker-key --data first > tracker-key && cp first/link server-link")
spawn("tracker", [BINARY, "tracker", "server-link", "--key", "tracker-key", "--listen", TRACKER])


def is_listed():
    return TRACKER.encode() in ask(ORIGIN, "/final/trackers")[2]


def restart(wipe):
    global first, feed
    stop(first, feed)
    sh(wipe)
    first = serve("first", f"--standby {STANDBY}")
    feed = encoder("red", api("GET", "streams/final")["publish"]["main"])
    if not until(lambda: api("GET", "streams/final")["state"] == "live", 30):
        failed("the match did not come back")
    return until(is_listed, 20)


if not until(is_listed, 30):
    failed("the tracker was never listed")
for folder in ("first", "second"):
    if run("tracker-key", "--data", folder, "--withdraw", BOX.read("tracker-key").split()[1]).returncode:
        failed("the key was not withdrawn")
if not until(lambda: not is_listed(), 5) or restart("true"):
    failed("the withdrawal does not hold even on the server's own disk")
is_back = restart("rm -r first")
print("control: back on its own disk, the server does not list the tracker")
verdict(is_back, f"back on an empty disk, it {'signs a list that has it' if is_back else 'does not either'}")
