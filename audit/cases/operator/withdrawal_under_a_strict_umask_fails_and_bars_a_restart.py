"""The origin runs as a user of its own, as the service does. Root, with a umask of 027, runs `tracker-key --withdraw`.
That exits with 0, but the origin cannot read the new file: the tracker stays, and the origin can no longer start. P172,
P408, P37.

The control's umask is 022.
"""

import subprocess as sp
import time

from _common import BINARY, BOX, Origin, failed, metrics, path, run, said, sh, spawn, stop, verdict, wait_for

sh(f"chmod 755 . && cp {BINARY} swarmcast")
BOX.program = path("swarmcast")
AS_SERVICE = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def trial(n, umask):
    name, flags = f"origin{n}", ["--cap", "20Mbit", "--listen", f"11.{n}.0.1:7350"]
    sh(f"install -d -m 700 -o 65534 -g 65534 {name}")
    o = Origin(name, *flags, wrap=AS_SERVICE)
    key = run("tracker-key", "--data", name).stdout
    open(path("key"), "w").write(key)
    spawn("tracker", [BINARY, "tracker", o.link, "--key", "key", "--listen", f"11.{n}.4.1:7351"])
    wait_for(lambda: metrics(o.dashboard).get("trackers") == 1, 10) or failed("the tracker did not join")
    status = BOX.run("tracker-key", "--data", name, "--withdraw", key.split()[1], umask=umask).returncode
    time.sleep(8)
    left = metrics(o.dashboard)["trackers"]
    stop(o.process)
    again = spawn(f"again{n}", [*AS_SERVICE, BOX.program, "origin", "--data", name, *flags], stdin=sp.PIPE)
    time.sleep(3)
    print(
        f"umask {umask:03o}: --withdraw gave {status}; trackers after 8 s: {left:.0f}; a restart",
        "runs" if again.poll() is None else f"exits: {said(f'again{n}').splitlines()[-1]}",
    )
    return (status == 0 and left > 0) or again.poll() is not None


if trial(1, 0o022):
    failed("the control failed")
verdict(trial(2, 0o027), "see above")
