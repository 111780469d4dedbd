"""The origin requires tickets and its standby does not. `check --strict` passes and neither server warns,
yet after a takeover anyone watches the paid stream. P65, P74.

In the control both require tickets. A fix passes if `check --strict` fails, a server warns, and the viewer with no
ticket gets nothing.
"""

import os
import time

from _common import (
    KEY,
    Pebble,
    Viewer,
    check,
    clip,
    encoder,
    failed,
    is_trusted,
    names,
    origin,
    path,
    problems,
    run,
    sh,
    verdict,
    wait_for,
    warnings,
)

names(ca="11.9.0.1", live1="11.1.0.1", standby1="11.1.1.1", live2="11.2.0.1", standby2="11.2.1.1")
clip(seconds=50)
Pebble()


def trial(n, standby_is_paid):
    def start(name, ip, lines):
        os.makedirs(path(name), exist_ok=True)
        open(path(f"{name}/swarmcast.toml"), "w").write(
            f'[origin]\ndomain = "{name}.test"\ncap = "50Mbit"\ninput = "rtmps://{ip}:1935"\nlisten ='
            f' "{ip}:443"\n{lines}'
        )
        started = origin(name, "--config", f"{name}/swarmcast.toml", *Pebble.FLAGS)
        wait_for(lambda: is_trusted(f"{name}.test"), 20) or failed("no certificate")
        return started

    live, link, first = start(f"live{n}", f"11.{n}.0.1", f'standby = "standby{n}.test:443"\nrequire-tickets = true\n')
    sh(f"mkdir standby{n} && cp -p live{n}/key standby{n}/")
    _, _, second = start(
        f"standby{n}",
        f"11.{n}.1.1",
        f'standby-for = "live{n}.test:443"\n' + "require-tickets = true\n" * standby_is_paid,
    )
    for name in ["live", "standby"]:
        encoder("encoder", f"rtmps://{name}{n}.test:1935/live/{KEY}")
        time.sleep(0.5)
    time.sleep(6)
    status, findings = check(run("ticket", "--data", f"live{n}").stdout.strip(), "--strict")
    warned = warnings(first) + warnings(second)
    live.terminate()
    time.sleep(4)
    viewer = Viewer(f"viewer{n}", link, "--listen", f"11.{n}.9.1:0")
    time.sleep(12)
    print(
        f"standby requires tickets: {standby_is_paid}; check --strict: {status} {problems(findings)}; warnings:"
        f" {warned};"
        f" played with no ticket after the takeover: {len(viewer.plays())}"
    )
    return status, warned, len(viewer.plays())


if trial(1, True) != (0, [], 0):
    failed("the control is not sound")
status, warned, played = trial(2, False)
verdict(
    status == 0 or not warned or played,
    f"check --strict gave {status}, with {len(warned)} warnings, and {played} generations were played with no ticket",
)
