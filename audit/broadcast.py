"""The broadcast that is audited: who watches, and what goes wrong when. Times are in seconds."""

import itertools
import random
import sched
import shutil
import signal
import subprocess
import time

import network
from actors import Encoder, Origin, Viewer, back_up, film, in_background

LENGTH = 185
CAP_KBPS = 10_000
REGULARS_KBPS = [2_000, 3_000, 4_000, 5_000, 6_000, 8_000] * 5
LIMITED_KBPS = 2_000
# Together these ask for about half as much again as the swarm can send.
CROWD_KBPS = [400] * 50
CROWD_COMES, CROWD_GOES = 65, 105

CHURN_BEGINS, CHURN_ENDS = 8, 168
FAULT_EVERY = 60 / (0.3 * len(REGULARS_KBPS))
# On both sides of a neighbour's patience, and of the greatest delay.
ABSENCES = [1, 7.5, 3, 12, 6, 8.5, 2]
BACKUP_AT = 40
# When the origin is killed, for how long, and the disk that it comes back with.
RESTARTS = [(115, 0, "kept"), (130, 3, "old"), (145, 9, "empty"), (169, 0, "stalling")]


class Broadcast:
    length, churn_ends, restarts = LENGTH, CHURN_ENDS, RESTARTS

    def __init__(self, program, folder, seed):
        self.program, self.folder, self.random = program, folder, random.Random(seed)
        self.encoder = Encoder(film(self.length))
        network.start_routing()
        self.numbers = numbers = itertools.count(1)
        self.studio, self.limited = network.Host(next(numbers)), network.Host(next(numbers))
        self.homes = [network.Host(next(numbers), kbps) for kbps in REGULARS_KBPS]
        self.phones = [network.Host(next(numbers), kbps) for kbps in CROWD_KBPS]
        self.origins, self.viewers, self.lags, self.recorders = [], [], [], []
        self.clock = sched.scheduler(time.time, time.sleep)

    def run(self):
        self.recorders += [self.studio.tap(self.folder / "origin.tap"), self.limited.tap(self.folder / "limited.tap")]
        self.start_origin("new")
        while not (self.folder / "data/link").exists():
            assert self.origins[0].process.poll() is None, "the origin did not start"
            time.sleep(0.02)
        self.link = (self.folder / "data/link").read_text().strip()
        self.began = time.time()
        camera = in_background(lambda: self.encoder.roll(self.began))
        in_background(self.feel_the_machine)
        self.plan()
        self.clock.run()
        camera.join()
        self.see_everyone_out()
        for recorder in self.recorders:
            recorder.terminate()
            recorder.wait()
        self.loss = network.measured_loss()

    def at(self, second, action, *arguments):
        self.clock.enterabs(self.began + second, 0, action, arguments)

    def plan(self):
        self.at(1, self.watch, self.limited, "limited", ["--max-upload", f"{LIMITED_KBPS}kbit"])
        for number, home in enumerate(self.homes):
            self.at(1 + number / 10, self.watch, home, "regular")
        for number, phone in enumerate(self.phones):
            self.at(CROWD_COMES + number / 10, self.watch, phone, "crowd")
        self.at(CROWD_GOES, self.dismiss_crowd)
        faults = zip(itertools.cycle(["crash", "pause", "cut"]), itertools.cycle(ABSENCES))
        for number in range(int((self.churn_ends - CHURN_BEGINS) / FAULT_EVERY)):
            second = CHURN_BEGINS + number * FAULT_EVERY
            self.at(second, self.strike, second, *next(faults))
        self.at(BACKUP_AT, back_up, self.folder / "data", self.folder / "backup")
        for second, down, disk in self.restarts:
            self.at(second, lambda: self.origins[-1].kill())
            self.at(second + down, self.start_origin, disk)

    def start_origin(self, disk):
        if disk in ("old", "empty"):
            shutil.rmtree(self.folder / "data")
        if disk == "old":
            (self.folder / "backup").rename(self.folder / "data")
        folder = self.folder / f"origin{len(self.origins)}"
        self.origins.append(Origin(self.program, self.studio, CAP_KBPS, folder, disk))
        self.encoder.pipe = self.origins[-1].process.stdin

    def watch(self, host, role, flags=()):
        folder = self.folder / f"viewer{len(self.viewers)}"
        self.viewers.append(Viewer(self.program, host, self.link, folder, role, flags))

    def strike(self, second, fault, length):
        present = [it for it in self.viewers if it.role in ("regular", "returned") and not it.stopped]
        victim = self.random.choice([it for it in present if all(end < time.time() for _, end in it.absences)])
        if fault == "crash":
            victim.stop(signal.SIGKILL)
            self.at(second + length, self.watch, victim.host, "returned")
        else:
            victim.leave(fault)
            self.at(second + length, victim.come_back, fault)

    def dismiss_crowd(self):
        for viewer in self.viewers:
            if viewer.role == "crowd":
                viewer.stop(signal.SIGTERM)

    def see_everyone_out(self):
        deadline = time.time() + 15
        for viewer in self.viewers:
            try:
                viewer.process.wait(max(0, deadline - time.time()))
            except subprocess.TimeoutExpired:
                viewer.process.kill()
                viewer.process.wait()
            viewer.player.join()
        self.origins[-1].keep_disk()

    def feel_the_machine(self):
        """Notes how late a sleeper wakes, which tells a starved machine from a broken promise."""
        while True:
            due = time.time() + 0.02
            time.sleep(0.02)
            self.lags.append((due, time.time() - due))
