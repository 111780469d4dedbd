"""U1. A tracker's key is withdrawn at both origins of a paid stream. One origin returns on a disk that has only `key`,
as operating.md allows, and accepts that tracker again, though the other origin still knows better. P408, P410.

In the control it returns on its own disk.
"""

import time

from _common import BINARY, BOX, Origin, Viewer, failed, metrics, path, run, sh, spawn, stop, verdict, wait_for


def trial(n, keeps_disk):
    first, second = f"11.{n}.0.1:7350", f"11.{n}.1.1:7350"

    def start():
        return Origin(
            f"a{n}",
            "--cap",
            "30Mbit",
            "--require-tickets",
            "--listen",
            first,
            "--standby",
            second,
            "--max-feed-lag",
            "1",
        )

    a = start()
    sh(f"mkdir b{n} && cp -p a{n}/key b{n}/")
    b = Origin(
        f"b{n}",
        "--cap",
        "30Mbit",
        "--require-tickets",
        "--listen",
        second,
        "--standby-for",
        first,
        "--max-feed-lag",
        "1",
    )
    key = run("tracker-key", "--data", a.name).stdout
    open(path("key"), "w").write(key)
    spawn(f"tracker{n}", [BINARY, "tracker", a.link, "--key", "key", "--listen", f"11.{n}.4.1:7351"])
    wait_for(lambda: metrics(a.dashboard).get("trackers") == 1, 10) or failed("the tracker did not join")
    for it in [a, b]:
        run("tracker-key", "--data", it.name, "--withdraw", key.split()[1]).check_returncode()
    wait_for(lambda: metrics(a.dashboard).get("trackers") == 0, 10) or failed("the tracker was not dropped")
    stop(a.process)
    if not keeps_disk:
        sh(f"rm -r a{n} && mkdir a{n} && cp -p b{n}/key a{n}/")
    time.sleep(3)
    a = start()
    time.sleep(15)
    stop(b.process)
    time.sleep(4)
    viewer = Viewer(f"viewer{n}", a.ticket(), "--listen", f"11.{n}.9.1:0")
    time.sleep(10)
    figures = metrics(a.dashboard)
    print(
        f"on its own disk: {keeps_disk}; trackers: {figures['trackers']:.0f}; viewers sent to them:"
        f" {figures['viewers_at_trackers']:.0f}; played: {len(viewer.plays())}"
    )
    BOX.stop_all()
    return figures["trackers"]


if trial(1, True):
    failed("the control took the tracker back")
back = trial(2, False)
verdict(back, f"{back:.0f} tracker with a withdrawn key is serving")
