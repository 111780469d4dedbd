"""Drawn histories of a pair under `serve`: matches that one server misses some of, by a kill or a parting, and that are
then ended, removed or deleted, with full disks, old disks and empty ones.

Whenever a server's `folders_level` is 1, both folders must have the same generations of every match that is kept. With
room and a link it must come to that, and nothing that either had may be lost. HISTORIES names the seeds, as "1 2 3".
"""

import os
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from _pair import clip, encode, join, metrics, pair, part, path, run, sh, stop, verdict, wait_for

STEPS = 4
clip("clip.mp4", seconds=40)


def generations(server, name):
    listed = run("verify", "--list", f"{server.data}/streams/{name}").stdout
    return {line for line in listed.splitlines() if line[:1].isdigit() and len(line.split()) == 3}


class History:
    def __init__(self, nth, seed):
        self.seed, self.draw, self.kept, self.faults = seed, random.Random(seed), {}, []
        self.servers = pair(f"history{seed}", 1 + 2 * nth, start=False)
        for it in self.servers:
            os.mkdir(path(it.data)), sh(f"mount -t tmpfs -o size=100m tmpfs {it.data}"), it.start()
        [it.ready() for it in self.servers]

    def say(self, words):
        print(f"seed {self.seed}: {words}\n", end="", flush=True)

    def is_level(self):
        """Whether both say so. Each one's claim is checked."""
        claims = [metrics(it.dashboard).get("server_folders_level") == 1 for it in self.servers]
        for name in self.kept if any(claims) else ():
            first, second = (generations(it, name) for it in self.servers)
            if first != second or self.kept[name] - first:
                counts = [len(it) for it in (first, second, self.kept[name])]
                self.faults.append(f"{name} is called level, and the first, the second and the match have {counts}")
        return all(claims)

    def match(self, name):
        victim, other = self.draw.sample(self.servers, 2)
        fault, end = self.draw.choice(["kill", "part"]), self.draw.choice(["end", "remove", "remove", "delete"])
        is_full = self.draw.random() < 0.4
        self.say(f"{name}: {fault} {victim.name}, {end}, full {is_full}")
        encoder = encode(f"encoder{self.seed}", other.add(name))
        other.await_state(name, "live"), time.sleep(3)
        victim.kill() if fault == "kill" else part(*self.servers)
        time.sleep(6), stop(encoder), time.sleep(1)
        other.stream(*(["remove", name, "--delete-recording"] if end == "delete" else [end, name])), time.sleep(2)
        if end != "delete":
            self.kept[name] = generations(other, name)
        sh(f"head -c {is_full * 70}M /dev/zero > {victim.data}/filler")
        victim.start().ready() if fault == "kill" else join(*self.servers)
        # A reading is made each second, and a claim is for 5 s before.
        time.sleep(2), is_full and wait_for(lambda: time.sleep(1) or self.is_level(), 10)
        os.remove(path(f"{victim.data}/filler"))

    def replace_disk(self, server, backup):
        self.say(f"{server.name} gets an {'old' if backup else 'empty'} disk")
        server.lose_power(), sh(f"find {server.data} -mindepth 1 -delete")
        backup and shutil.copytree(backup, path(server.data), dirs_exist_ok=True)
        server.start().ready(), time.sleep(2)

    def settle(self):
        if not wait_for(lambda: time.sleep(1) or self.is_level(), 120):
            self.faults.append(f"they never became level: {[it.warnings() for it in self.servers]}")

    def play(self):
        backups = {}
        for step in range(STEPS):
            self.match(f"match{step}"), self.settle()
            server = self.draw.choice(self.servers)
            if self.faults:
                break
            if self.draw.random() < 0.6:
                self.replace_disk(server, backups.pop(server, None)), self.settle()
            else:
                backups[server] = shutil.copytree(path(server.data), path(f"backup{self.seed}-{step}"))
        self.say(self.faults[:1] or f"level, with {[len(it) for it in self.kept.values()]} generations")
        return self.faults[:1]


seeds = map(int, os.environ.get("HISTORIES", "1 2 3 4").split())
histories = [History(nth, seed) for nth, seed in enumerate(seeds)]
faults = sum(ThreadPoolExecutor(len(histories)).map(History.play, histories), [])
verdict(faults, "; ".join(faults) or "every claim was true, and each pair became level")
