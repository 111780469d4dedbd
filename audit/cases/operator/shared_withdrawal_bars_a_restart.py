"""Two origins run as a user of their own, as the service does. Root withdraws one key at both, and later another at
the first only, since they tell each other. The standby may not write to root's `withdrawn-trackers`, so it never saves
the second, and after a crash it can no longer start. P37, P172.

In the control, root withdraws the second key at both.
"""

import subprocess as sp
import time

from _common import BINARY, BOX, Origin, failed, path, run, said, sh, spawn, stop, verdict

sh(f"chmod 755 . && cp {BINARY} swarmcast")
BOX.program = path("swarmcast")
AS_SERVICE = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def trial(n, is_given_to_both):
    first, standby, (one, two) = f"first{n}", f"standby{n}", (f"11.{n}.0.1:7350", f"11.{n}.1.1:7350")
    sh(f"install -d -m 700 -o 65534 -g 65534 {first} {standby} memory{n}")
    env, flags = {"RUNTIME_DIRECTORY": path(f"memory{n}")}, f"--cap 20Mbit --listen {two} --standby-for {one}".split()

    def withdraw(*folders):
        key = run("tracker-key", "--data", first).stdout.split()[1]
        for folder in folders:
            run("tracker-key", "--data", folder, "--withdraw", key).returncode and failed("it was not withdrawn")
        time.sleep(3)

    Origin(first, *f"--cap 20Mbit --listen {one} --standby {two}".split(), wrap=AS_SERVICE, env=env)
    sh(f"cp -p {first}/key {standby}")
    running = Origin(standby, *flags, wrap=AS_SERVICE, env=env)
    withdraw(standby, first)
    withdraw(first, *[standby] * is_given_to_both)
    stop(running.process)
    again = spawn(f"again{n}", [*AS_SERVICE, BOX.program, "origin", "--data", standby, *flags], env, stdin=sp.PIPE)
    time.sleep(3)
    print("a restart", "runs" if again.poll() is None else f"exits: {said(f'again{n}').splitlines()[-1]}")
    return again.poll() is not None


if trial(1, True):
    failed("the control failed")
verdict(trial(2, False), "whether a withdrawal that came from the other origin bars a restart")
