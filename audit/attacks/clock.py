"""The origin's wall clock is put right while it runs, as NTP does after a boot."""

import json
import os
import subprocess
import time
from pathlib import Path

import network

from . import attack, require, understood

ERROR_FILE = "clock-error"
# Adds the seconds in a file to the wall clock of the process that loads it.
SHIM = """#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, id, time);
    char error[32] = {0};
    if (id == CLOCK_REALTIME && readlink(getenv("CLOCK_ERROR"), error, sizeof error - 1) > 0) time->tv_sec += atol(error);
    return result;
}"""
ERROR_S, SHORT_TICKET, PATIENCE_S = 1_800, "10min", 6


def set_error(folder, seconds):
    """The error is kept as a link's text, which can be replaced in one step."""
    (folder / "next-error").symlink_to(str(seconds))
    (folder / "next-error").replace(folder / ERROR_FILE)


def environment(folder, error_s):
    """For a process whose wall clock is to be this fast."""
    if not error_s:
        return None
    network.run("cc", "-shared", "-fPIC", "-o", folder / "clock.so", "-xc", "-", script=SHIM)
    set_error(folder, error_s)
    return {**os.environ, "LD_PRELOAD": str(folder / "clock.so"), "CLOCK_ERROR": str(folder / ERROR_FILE)}


def watch_briefly(target, name, address, seconds=PATIENCE_S):
    """Watches with a new, short ticket. Returns how many generations it played, and what it said."""
    link = network.run(target.program, "ticket", "--data", target.data, "--valid", SHORT_TICKET).strip()
    events, said = (Path(target.data).with_name(f"{name}-{it}") for it in ("events", "said"))
    flags = ["--listen", f"{address}:0", "--no-port-mapping", "--output", "/dev/null", "--events", events]
    with subprocess.Popen([target.program, "watch", link, *flags], stdin=subprocess.DEVNULL, stderr=open(said, "w")) as viewer:
        try:
            viewer.wait(seconds)
        except subprocess.TimeoutExpired:
            viewer.terminate()
    return sum(json.loads(line)["event"] == "played" for line in events.read_text().splitlines()), said.read_text()


@attack(clock_error_s=ERROR_S, prefixes=3)
def clock_steps(target):
    "The origin starts half an hour fast, and fills with viewers. Its clock is put right, and then stepped forward again."
    folder = Path(target.data).parent
    played, said = watch_briefly(target, "early", target.addresses[0])
    understood(not played and "expired" in said, "the origin's clock was not fast")
    set_error(folder, 0)
    time.sleep(2)
    on_time, _ = watch_briefly(target, "on-time", target.addresses[1], 2 * PATIENCE_S)
    require(on_time > 25, f"with a good ticket, a viewer played {on_time} generations after the clock was put right")
    set_error(folder, ERROR_S)
    time.sleep(2)
    played, said = watch_briefly(target, "late", target.addresses[2])
    require(not played and "expired" in said, "a ticket outlived a step forward")
    return f"a ticket of ten minutes played {on_time} generations while the clock was right, and none before or after"
