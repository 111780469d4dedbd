"""One origin or a pair, apps on hosts of their own, and a count of the pictures that each app was given.

It stands on audit/network.py. Each trial runs in a network of its own, so several can run side by side.
"""

import json
import os
import pickle
import signal
import statistics
import subprocess as sp
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path[:0] = ["audit", "audit/cases"]
import network
import sandbox
from match.cast import EDGE_PORT, Edge
from match.footage import Feed, film

FPS = 25
UPLINKS_KBPS = [2_000, 3_000, 4_000, 5_000, 6_000, 8_000]
ROUND_TRIPS_MS = [[10, 60, 120], [60, 10, 90], [120, 90, 10]]
RULES = """table ip audit {
  set no_udp { type ipv4_addr; }
  set servers { type ipv4_addr; }
  chain forward {
    type filter hook forward priority 0;
    meta l4proto icmp drop
    meta l4proto udp ip saddr @no_udp drop
    iifname "far*" accept
    SERVERS
    LOSS
  }
}"""
DEFAULTS = dict(
    pair=True,
    apps=18,
    cap=14_000,
    loss=0,
    far=False,
    swings=False,
    length=60,
    faults=[],
    watch=[],
    origin=[],
    uplinks=UPLINKS_KBPS,
    kbps=2_000,
    keep=None,
    env={},
    viewer_program=None,
    offices=0,
    relay=None,
    nat=False,
    strict=0,
    lossless_servers=False,
    declared=True,
    budget=24_000,
    private_link=False,
)
WEAK_CROWD = dict(apps=48, kbps=700, cap=25_000, uplinks=[200, 300, 400, 600, 800, 1_200])


class Trial:
    def __init__(self, program, **settings):
        self.__dict__.update(DEFAULTS | settings)
        self.box, self.reads, self.status = sandbox.Sandbox(program, in_memory=True), [], []
        tape = film(self.length, self.kbps, 144, self.swings)
        network.start_routing(
            RULES.replace("LOSS", f"numgen random mod 100 < {self.loss} drop" * bool(self.loss)).replace(
                "SERVERS",
                "ip saddr @servers ip daddr @servers "
                + ("accept" if self.lossless_servers else "meta l4proto tcp accept"),
            )
        )
        self.studios = [network.Host(3 * (n + 1) + n, network="198.18") for n in range(1 + self.pair)]
        uplinks = sorted(self.uplinks[n % len(self.uplinks)] for n in range(self.apps))
        self.homes = [network.Host(30 + n, kbps, network="198.18") for n, kbps in enumerate(uplinks)]
        spare = (network.Host(3 * n, network="198.18") for n in range(3, 10))
        self.cache, self.relay_host, offices, strict = (
            next(spare),
            next(spare),
            [next(spare) for _ in range(self.offices)],
            [next(spare) for _ in range(self.strict)],
        )
        for name, hosts in ("no_udp", offices), ("servers", [*self.studios, self.cache]):
            for host in hosts:
                network.run("nft", f"add element ip audit {name} {{ {host.address} }}")
        for host in self.homes * self.nat + strict:
            host.hide_behind_nat(is_symmetric=host in strict)
        self.homes += strict + offices
        if self.far:
            network.add_distance(
                self.box.program,
                [*self.studios, *self.homes, self.cache, self.relay_host],
                ROUND_TRIPS_MS,
                Path(self.box.folder),
            )
        if self.private_link:
            first, second = self.studios
            network.run(
                *first.enter,
                "ip",
                "link",
                "add",
                "pair",
                "type",
                "veth",
                "peer",
                "name",
                "pair",
                "netns",
                second.enter[2],
            )
            for host, other in (first, second), (second, first):
                network.run(
                    *host.enter,
                    "sh",
                    "-ec",
                    f"ip link set pair up; ip route add {other.address} dev pair src {host.address}",
                )
        self.origins = []
        for side, host in enumerate(self.studios):
            flags = [
                "--key",
                "key",
                "--cap",
                f"{self.cap}kbit",
                "--listen",
                f"{host.address}:7350",
                "--no-page",
                "--input",
                "udp://0.0.0.0:9000",
                *self.origin,
            ]
            flags += ["--bitrate", f"{sum(map(len, tape.frames)) * 8 // (1000 * self.length)}kbit"] * self.declared
            flags += [
                "--edge",
                f"http://{self.cache.address}:{EDGE_PORT}",
                "--edge-budget",
                f"{self.budget}kbit",
            ] * bool(offices)
            usage = self.box.run("origin", "--help", text=True).stdout  # Release 0.6 has neither flag.
            flags += ["--input-delay", "0"] * ("--input-delay" in usage) + ["--trust-input-network"] * (
                "--trust-input-network" in usage
            )
            if self.pair:
                flags += [("--standby", "--standby-for")[side], f"{self.studios[1 - side].address}:7350"]
            self.origins.append(self.box.origin(f"origin{side}", *flags, wrap=host.enter, env=self.env)[0])
        self.link, self.feed = self.box.read("origin0/link").strip(), Feed([tape], [it.address for it in self.studios])
        if offices:
            Edge(self.cache, Path(self.box.path("edge")), self.box.read("origin0/edge-nginx.conf"))
        if self.relay:
            ticket = self.box.run("ticket", "--data", "origin0", "--key", "key", "--relay", text=True).stdout.strip()
            self.box.spawn(
                "relay", [*self.relay_host.enter, self.box.program, "relay", ticket, "--cap", f"{self.relay}kbit"]
            )
        time.sleep(1)

    def at(self, second):
        time.sleep(max(0, self.began + second - time.time()))

    def watch_from(self, number, host):
        argv = [
            *host.enter,
            self.viewer_program or self.box.program,
            "watch",
            self.link,
            "--output",
            "-",
            "--format",
            "mp4",
            "--no-port-mapping",
            "--events",
            f"app{number}.json",
            *self.watch,
        ]
        process, reads = self.box.spawn(f"app{number}", argv, self.env, stdout=sp.PIPE, bufsize=0), []
        self.reads.append(reads)

        def play():
            while chunk := process.stdout.read(1 << 18):
                reads.append(chunk)

        threading.Thread(target=play, daemon=True).start()

    def leader(self):
        """The side that last said that it broadcasts."""
        if not self.pair:
            return 0
        words = [self.box.said(f"origin{side}") for side in (0, 1)]
        return int(not words[0].rfind("is now broadcasting") > words[0].rfind("standing by."))

    def slow_uplink(self, start, length, kbps, side=None):
        self.at(start)
        host = self.studios[self.leader() if side is None else side]
        host.shape_uplink(kbps)
        self.at(start + length)
        host.shape_uplink(None)

    def slow_relay(self, start, length, kbps):
        self.at(start)
        self.relay_host.shape_uplink(kbps)
        self.at(start + length)
        self.relay_host.shape_uplink(None)

    def kill_leader(self, second):
        self.at(second)
        self.box.stop(self.origins[self.leader()])

    def starve(self, start, length, period, running):
        self.at(start)
        process = self.origins[self.leader()]
        for turn in range(int(length / period)):
            self.at(start + turn * period)
            process.send_signal(signal.SIGSTOP)
            self.at(start + (turn + 1) * period - running)
            process.send_signal(signal.SIGCONT)

    def follow_words(self):
        seen = [0] * len(self.origins)
        while True:
            for side in range(len(seen)):
                text = self.box.said(f"origin{side}")
                self.status += [(time.time() - self.began, side, line) for line in text[seen[side] :].splitlines()]
                seen[side] = len(text)
            time.sleep(0.1)

    def run(self):
        """For each app, which pictures it was given. The last 8 s are left out."""
        self.began = time.time()
        camera = threading.Thread(target=self.feed.roll, args=[self.began], daemon=True)
        camera.start()
        threading.Thread(target=self.follow_words, daemon=True).start()
        for name, *arguments in self.faults:
            threading.Thread(target=getattr(self, name), args=arguments, daemon=True).start()
        for number, host in enumerate(self.homes):
            self.at(2 + number * min(0.1, 4 / self.apps))
            self.watch_from(number, host)
        camera.join()
        self.box.stop_all()
        marks, played = [it[-48:] for it in self.feed.tapes[0].slices[: (self.length - 8) * FPS]], []
        for reads in self.reads:
            stream, cursor, got = b"".join(reads), 0, []
            for mark in marks:
                found = stream.find(mark, cursor, cursor + 300_000)
                cursor = max(cursor, found)
                got.append(found >= 0)
            played.append(got)
        events = [self.box.events(f"app{n}") for n in range(len(self.homes))]
        if self.keep:
            sp.run(f"mkdir -p {self.keep}; cp *.err *.json {self.keep}", shell=True, cwd=self.box.folder)
        return dict(played=played, events=events, said=self.status, began=self.began)


def trials(program, *settings):
    """Runs them side by side."""
    with tempfile.TemporaryDirectory() as folder:
        sealed = [
            "unshare",
            "--net",
            "--mount",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
            sys.executable,
            "-B",
            __file__,
        ]
        runs = [
            sp.Popen([*sealed, it.pop("program", program), json.dumps(it), f"{folder}/{n}"])
            for n, it in enumerate(map(dict, settings))
        ]
        if any([it.wait() for it in runs]):
            sandbox.failed("a trial did not finish")
        return [pickle.loads(Path(f"{folder}/{n}").read_bytes()) for n in range(len(runs))]


def share(result, start, end):
    """Of the pictures made between these seconds, the share that the apps were given."""
    spans = [it[int(start * FPS) : int(end * FPS)] for it in result["played"]]
    return sum(map(sum, spans)) / sum(map(len, spans))


def delay(result, start, end):
    """The median, in seconds, of what the apps played between these seconds."""
    plays = [it for events in result["events"] for it in events if it["event"] == "played"]
    return statistics.median(
        [it["delay_ms"] / 1000 for it in plays if start <= it["unix_ms"] / 1000 - result["began"] < end] or [0]
    )


def by_second(result, start=10):
    return " ".join(f"{share(result, s, s + 1) * 100:.0f}" for s in range(start, len(result["played"][0]) // FPS))


if __name__ == "__main__":
    os.environ["RIG_SEALED"] = "1"
    sandbox.seal()
    Path(sys.argv[3]).write_bytes(pickle.dumps(Trial(sys.argv[1], **json.loads(sys.argv[2])).run()))
    sandbox.finish(0)
