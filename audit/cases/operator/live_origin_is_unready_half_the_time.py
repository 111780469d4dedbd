"""With fragments of 2 s, which operating.md allows, /readyz says 503 "waiting for input" every other second, `check`
fails at random, and the origin says that pictures are frozen, while a viewer plays every generation. P74, P75, P78.

The control has fragments of 0.1 s.
"""

import subprocess as sp
import time

from _common import BINARY, BOX, Viewer, clip, failed, get, metrics, origin, spawn, tally, verdict, warnings

clip(seconds=70)
results = {}


def trial(name, n, flags):
    process, link, dashboard = origin(
        name, "--cap", "20Mbit", "--listen", f"11.{n}.0.1:7350", "--dashboard", f"127.0.0.1:739{n}"
    )
    spawn(
        "encoder",
        [
            "ffmpeg",
            "-v",
            "error",
            "-re",
            "-i",
            "clip.mp4",
            "-c",
            "copy",
            "-movflags",
            "frag_keyframe+empty_moov+default_base_moof",
            *flags,
            "-f",
            "mp4",
            "-",
        ],
        stdout=process.stdin,
    )
    Viewer(name + "-viewer", link, "--listen", f"11.{n}.9.1:0")
    time.sleep(8)
    checks, answers = [], []
    for turn in range(80):
        if turn % 13 == 0:
            checks.append(spawn("check", [BINARY, "check", link], stdout=sp.PIPE, text=True))
        answers.append(get(dashboard, "/readyz")[0])
        time.sleep(0.25)
    failures = sum("waiting for input" in it.communicate(timeout=30)[0] for it in checks)
    results[name] = answers.count(503), failures, *tally(name + "-viewer")
    print(
        f"{name}: /readyz 503 in {answers.count(503)} of 80; check said 'waiting for input' in {failures} of"
        f" {len(checks)};"
        f" frozen_ratio {metrics(dashboard).get('frozen_ratio', 0):.2f}; {warnings(dashboard)}; played and skipped"
        f" {tally(name + '-viewer')}"
    )
    BOX.stop_all()


trial("control", 1, ["-frag_duration", "100000"])
trial("fragments", 2, [])
if any(results["control"][:2]) or any(it[2] < 30 or it[3] for it in results.values()):
    failed("the control was not ready, or a viewer did not play")
verdict(
    any(results["fragments"][:2]),
    "/readyz failed {} times of 80, and check {} times of 7".format(*results["fragments"][:2]),
)
