"""Pairs of origins take one feed through a fault each, and then the broadcast ends. Each folder must then hold every
record that either held at any time and that a disk still had, once, and must export the whole match alone.
A power loss is a kill, after which the ends of the files that were being copied are zeros. Control: no fault.
"""

import glob
import os
import shutil
import signal
import struct
import threading

from rig import FPS, Feed, Origin, failed, frames_in, pair, path, run, runs, verdict

SECONDS = 30


def records(name: str, patterns: list[str]) -> list[bytes]:
    found = []
    for file in sorted(it for pattern in patterns for it in glob.glob(path(f"{name}/{pattern}"))):
        with open(file, "rb") as segment:
            data, at = segment.read(), 0
        while data[at:at + 4] == b"SWL1" and len(data) >= at + 20:
            end = at + 20 + struct.unpack_from("<I", data, at + 4)[0]
            found += [data[at + 20:end]] if end <= len(data) else []
            at = end
    return found


def held(name: str) -> list[bytes]:
    """Its generations, and the records of its sessions of input."""
    saved = records(name, ["input/*.rec", "copies/*/input/*.rec"])
    return records(name, ["log/*.seg", "backfill/*.seg"]) + [it for it in saved if it[0] != 4]


class Trial:
    def __init__(self, tag: str, port: int) -> None:
        a, b, self.wire, _ = pair(tag, port, 0.01, cap="8Mbit")
        self.origins, self.port = [a, b], port
        self.owed: set[bytes] = set()
        feed.to(a.name, a)
        feed.to(b.name, b)

    def kill(self, side: int, second: float) -> None:
        feed.until(second)
        self.origins[side].kill()

    def start(self, side: int, second: float) -> None:
        feed.until(second)
        self.owed |= set(records(self.origins[1 - side].name, ["log/*.seg"]))
        role = [("--standby", self.wire.far_b), ("--standby-for", self.wire.far_a)][side]
        self.origins[side] = Origin(self.origins[side].name, f"127.0.0.1:{self.port + side}", *role, cap="8Mbit")
        feed.to(self.origins[side].name, self.origins[side])

    def empty(self, side: int) -> None:
        folder = path(self.origins[side].name)
        shutil.copy2(f"{folder}/key", f"{folder}.key")
        shutil.rmtree(folder)
        os.mkdir(folder)
        shutil.copy2(f"{folder}.key", f"{folder}/key")

    def none(self) -> None:
        pass

    def killed(self) -> None:
        self.kill(0, 8)
        self.start(0, 14)

    def empty_disk(self) -> None:
        self.kill(0, 12)
        self.empty(0)
        self.start(0, 16)

    def old_disk(self) -> None:
        folder = path(self.origins[0].name)
        feed.until(5)
        shutil.copytree(folder, f"{folder}.backup")
        self.kill(0, 12)
        shutil.rmtree(folder)
        os.rename(f"{folder}.backup", folder)
        self.start(0, 15)

    def parted(self) -> None:
        feed.until(8)
        self.origins[0].signal(signal.SIGSTOP)
        feed.until(9)
        self.wire.is_cut = True
        self.origins[0].signal(signal.SIGCONT)
        feed.until(16)
        self.wire.is_cut = False

    def power_lost_in_the_backfill(self) -> None:
        self.kill(1, 2)
        self.start(1, 18)
        self.kill(1, 21)
        for copies in ["backfill", "copies/origin/input"]:
            folder = path(f"{self.origins[1].name}/{copies}")
            for file in sorted(glob.glob(f"{folder}/*"))[-1:]:
                with open(file, "r+b") as segment:
                    size = os.path.getsize(file)
                    segment.truncate(size // 2 // 512 * 512)
                    segment.truncate(size)
                os.truncate(f"{folder}.ends", 0)
        self.start(1, 22)

    def source_killed_in_the_backfill(self) -> None:
        self.kill(1, 2)
        self.empty(1)
        self.start(1, 18)
        self.kill(0, 20.5)
        self.start(0, 24)


FAULTS = [
    Trial.none, Trial.killed, Trial.empty_disk, Trial.old_disk, Trial.parted,
    Trial.power_lost_in_the_backfill, Trial.source_killed_in_the_backfill,
]
feed = Feed(SECONDS)
feed.began += 2
trials = {fault.__name__: Trial(fault.__name__, 7350 + 2 * nth) for nth, fault in enumerate(FAULTS)}
threads = [threading.Thread(target=fault, args=[trials[fault.__name__]]) for fault in FAULTS]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
feed.until(SECONDS + 0.2)
for trial in trials.values():
    for origin in trial.origins:
        origin.end_input()

wrong = []
for tag, trial in trials.items():
    statuses = [it.process.wait(70) for it in trial.origins]
    first, second = (held(it.name) for it in trial.origins)
    unshared, twice = len(set(first) ^ set(second)), len(first) + len(second) - len(set(first)) - len(set(second))
    lost = len(trial.owed - set(first))
    statuses += [run("verify", it.name).returncode for it in trial.origins]
    exports = [frames_in(run("export", it.name).stdout) for it in trial.origins]
    print(f"{tag}: {len(first)} records, {unshared} in only one folder, {twice} twice, {lost} lost")
    print(f"  statuses {statuses}; frames exported: {[runs(it) for it in exports]}")
    if unshared or twice or lost or any(statuses) or any(it != list(range(SECONDS * FPS)) for it in exports):
        wrong.append(tag)
if "none" in wrong:
    failed("the control went wrong")
verdict(wrong, f"the faults after which a folder is not whole: {wrong}")
