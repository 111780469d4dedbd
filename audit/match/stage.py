"""What both broadcasts of match day have, and the faults that can befall them. Times are in seconds."""

import itertools
import random
import sched
import shutil
import signal
import subprocess
import time
from dataclasses import dataclass

import network
from actors import Origin, Viewer, in_background
from broadcast import ABSENCES, Broadcast

from .cast import EDGE_PORT, Edge, Tab, serve_page
from .footage import Feed, film

CAP_KBPS = 14_000
HOMES_KBPS = [2_000, 3_000, 4_000, 5_000, 6_000, 8_000] * 3
OFFICES = 2
# The edge is near the offices, as a CDN would be. The standby is in another region than the origin.
ROUND_TRIPS_MS = [[10, 60, 120], [60, 10, 90], [120, 90, 10]]
FIRST, STANDBY = 0, 1
PARTNER_FLAGS = "--standby", "--standby-for"
JOIN_AT, CHURN_BEGINS = 3, 12

RULES = f"""
table ip audit {{
  counter stray {{}}
  set private {{ type ipv4_addr; }}
  set servers {{ type ipv4_addr; }}
  set cut {{ type ipv4_addr; }}
  set no_udp {{ type ipv4_addr; }}
  set parted {{ type ipv4_addr . ipv4_addr; }}
  set lossless {{ type ipv4_addr . ipv4_addr; }}
  chain forward {{
    type filter hook forward priority 0;
    meta l4proto icmp drop
    ip saddr @private ip daddr != @servers ip daddr 198.18.0.0/16 counter name stray
    ip daddr @private ip saddr != @servers counter name stray
    ip saddr @cut drop
    ip daddr @cut drop
    ip saddr . ip daddr @parted drop
    meta l4proto udp ip saddr @no_udp drop
    iifname "far*" accept
    ip saddr . ip daddr @lossless accept
    counter
    numgen random mod 100 < {network.LOSS_PERCENT} counter drop
  }}
}}
"""


@dataclass
class Fault:
    """Something that we did, and for how long it may cost these viewers video. No names means everyone."""

    kind: str
    name: str
    start: float
    end: float
    spares: set[str]


def add_pairs(name, these, those):
    pairs = [f"{a.address} . {b.address}" for one in these for other in those for a, b in [(one, other), (other, one)]]
    network.run("nft", "-f", "-", script=f"add element ip audit {name} {{ {', '.join(pairs)} }}")


class Match(Broadcast):
    """Every third viewer, and the standby, run the other release."""

    length: int
    renditions: list[tuple[int, int]]  # Each one's kbit/s and height.
    visitors: int  # Hosts with no UDP, for those who come later.
    homes_kbps, desks_kbps = HOMES_KBPS, [4_000, 8_000]  # The uplinks of apps and of browsers.
    phones_kbps = []  # The same, of those who come later.
    has_edge, swings, first_disk = True, False, "new"
    budget_kbps = 24_000
    churn = 0.3  # The share of the apps at home that is struck each minute.

    def __init__(self, programs, folder, seed):
        self.programs, self.folder, self.seed, self.random = programs, folder, seed, random.Random(seed)
        tapes = [film(self.length, *it, self.swings) for it in self.renditions]
        network.start_routing(RULES)
        self.hosts = []
        self.studios, self.cache = [self.host(region=0), self.host(region=1)], self.host(region=0)
        self.homes = [self.host(kbps, region=nth % 3) for nth, kbps in enumerate(sorted(self.homes_kbps))]
        self.desks = [self.host(kbps, region=(nth + 1) % 3) for nth, kbps in enumerate(self.desks_kbps)]
        self.phones = [self.host(kbps, region=nth % 3) for nth, kbps in enumerate(self.phones_kbps)]
        self.late_home = self.host(4_000, region=2)
        self.offices = [self.host(region=0) for _ in range(OFFICES + 1 + self.visitors)]
        for office in self.offices:
            network.run("nft", f"add element ip audit no_udp {{ {office.address} }}")
        add_pairs("lossless", self.studios, [self.cache])
        self.recorders = network.add_distance(programs.ours, self.hosts, ROUND_TRIPS_MS, folder)
        self.feed = Feed(tapes, [it.address for it in self.studios])
        self.origins, self.viewers, self.tabs, self.lags, self.faults, self.partitions = [], [], [], [], [], []
        self.pair = {}
        self.clock = sched.scheduler(time.time, time.sleep)

    def host(self, kbps=None, region=0):
        self.hosts.append(network.Host(3 * (len(self.hosts) + 1) + region, kbps, network="198.18"))
        return self.hosts[-1]

    def run(self):
        tapped = zip(("first", "standby", "edge"), (*self.studios, self.cache))
        self.recorders += [host.tap(self.folder / f"{name}.tap") for name, host in tapped]
        for side in (FIRST, STANDBY):
            self.start_origin(side, self.first_disk if side == FIRST else "new")
            while not (self.pair[side].data / "link").exists():
                assert self.pair[side].process.poll() is None, "an origin did not start"
                time.sleep(0.02)
        time.sleep(1)
        data = self.pair[FIRST].data
        self.link = (data / "link").read_text().strip()
        self.edge = self.start_edge((data / "edge-nginx.conf").read_text()) if self.has_edge else None
        self.recorders.append(self.start_site())
        self.began = time.time()
        in_background(lambda: self.feed.roll(self.began))
        in_background(self.feel_the_machine)
        self.plan()
        self.at(self.length, self.see_everyone_out)
        self.clock.run()
        for recorder in self.recorders:
            recorder.terminate()
            recorder.wait()
        self.loss = network.measured_loss()

    def start_edge(self, configuration):
        return Edge(self.cache, self.folder / "edge", configuration)

    def start_site(self):
        return serve_page(self.programs.page, self.folder / "site", self.link)

    def plan(self):
        for number, home in enumerate(self.homes):
            self.at(JOIN_AT + number / 10, self.watch, home, "regular")
        for desk in self.desks:
            self.at(JOIN_AT, self.open_tab, desk, "regular")
        if self.has_edge:
            for office in self.offices[:OFFICES]:
                self.at(JOIN_AT, self.watch, office, "office")
            self.at(JOIN_AT, self.open_tab, self.offices[OFFICES], "office")
        every = 60 / (self.churn * len(self.homes))
        faults = zip(itertools.cycle(["crash", "pause", "cut"]), itertools.cycle(ABSENCES))
        for number in range(int((self.churn_ends - CHURN_BEGINS) / every)):
            second = CHURN_BEGINS + number * every
            self.at(second, self.strike, second, *next(faults))

    def data_folder(self, side):
        return self.folder / f"data{side}"

    def addresses(self, side):
        """The flags that tell an origin where the other servers are."""
        edge = ["--edge", f"http://{self.cache.address}:{EDGE_PORT}"]
        return [PARTNER_FLAGS[side], f"{self.studios[1 - side].address}:7350", *edge]

    def start_origin(self, side, disk):
        data = self.data_folder(side)
        if disk in ("old", "empty"):
            shutil.rmtree(data)
        if disk == "old":
            (self.folder / "backup").rename(data)
        flags = [*self.addresses(side), "--no-page"] + ["--edge-budget", f"{self.budget_kbps}kbit"] * self.has_edge
        # As the documents advise for an input that does not declare its rate.
        means = (sum(map(len, tape.frames)) * 8 // (1000 * self.length) for tape in self.feed.tapes)
        flags += ["--bitrate", ",".join(f"{kbps}kbit" for kbps in means)] * self.swings
        for rendition in range(len(self.renditions)):
            flags += ["--input", f"udp://0.0.0.0:{Feed.port(rendition)}"]
        program = (self.programs.ours, self.programs.other)[side]
        # An older release has no such flag, and needs none. Odd seeds keep the default.
        usage = subprocess.check_output([program, "origin", "--help"], text=True)
        flags += ["--input-delay", "0"] * (self.seed % 2 == 0 and "--input-delay" in usage)
        flags += ["--trust-input-network"] * ("--trust-input-network" in usage)
        folder = self.folder / f"origin{len(self.origins)}"
        self.pair[side] = Origin(program, self.studios[side], CAP_KBPS, folder, disk, data, flags)
        self.pair[side].side = side
        self.origins.append(self.pair[side])

    def watch(self, host, role, flags=()):
        program = self.programs.other if len(self.viewers) % 3 == 1 else self.programs.ours
        flags, folder = [*flags, "--format", "mp4", "--no-port-mapping"], self.folder / f"viewer{len(self.viewers)}"
        self.viewers.append(Viewer(program, host, self.link, folder, role, flags))

    def open_tab(self, host, role):
        self.tabs.append(Tab(host, self.folder / f"tab{len(self.tabs)}", role))

    def note(self, kind, name, length=0, hosts=None):
        """Notes a fault that begins now. It concerns those on `hosts`, or everyone."""
        spared = {it.address for it in self.hosts if hosts is not None and it not in hosts}
        self.faults.append(Fault(kind, name, time.time(), time.time() + length, spared))

    def later(self, seconds, action, *arguments):
        self.clock.enter(seconds, 0, action, arguments)

    def active(self):
        """The origin whose log was written last."""
        alive = [it for it in self.pair.values() if not it.killed]
        return max(alive, key=lambda it: max((file.stat().st_mtime for file in it.data.glob("log/*.seg")), default=0))

    def kill_origin(self, side, down, disk):
        origin = self.pair[side]
        if origin is self.active():
            self.note("takeover", f"killed, on its {origin.disk} disk")
        origin.kill()
        self.later(down, self.start_origin, side, disk)

    def lose_origin(self, fault, length, name):
        origin = self.active()
        self.note("takeover", name)
        origin.leave(fault)
        self.later(length, origin.come_back, fault)

    def part(self, these, those, length):
        self.partitions.append((time.time(), time.time() + length))
        add_pairs("parted", these, those)
        self.later(length, network.run, "nft", "flush set ip audit parted")

    def kill_edge(self, length):
        self.note("edge", "killed", length, self.offices)
        self.edge.kill()
        self.later(length, self.edge.start)

    def crash_many(self, share, length):
        there = [it for it in self.viewers if it.role in ("regular", "returned") and not it.stopped]
        for victim in self.random.sample(there, round(share * len(there))):
            victim.stop(signal.SIGKILL)
            self.later(length, self.watch, victim.host, "returned")

    def see_everyone_out(self):
        for viewer in self.viewers:
            if not viewer.stopped:
                viewer.stop(signal.SIGTERM)
        for tab in self.tabs:
            if not tab.stopped:
                tab.close()
        for viewer in self.viewers:
            viewer.process.wait(30)
            viewer.player.join()
        for origin in self.pair.values():
            origin.kill()
        if self.edge:
            self.edge.kill()
        self.stray_packets = network.counted("stray")
