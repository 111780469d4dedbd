"""Real programs on hosts of their own, with delay and loss between them, and ways to take their processor time away.

Every byte that a viewer hands to its player is looked up in the input, and timed here.
"""

import bisect
import contextlib
import fcntl
import json
import os
import random
import re
import select
import shutil
import signal
import subprocess as sp
import sys
import threading
import time

sys.path[:0] = [os.path.abspath("audit/cases"), os.path.abspath("audit/cases/core")]
import sandbox
from _video import FPS, Video


def sh(line, feed=None):
    return sp.run(["sh", "-ec", line], input=feed, check=True, stdout=sp.PIPE, text=True).stdout


def number(packet):
    """Its place in the input."""
    return (packet[184] & 127) << 21 | (packet[185] & 127) << 14 | (packet[186] & 127) << 7 | packet[187] & 127


class Host:
    def __init__(self, number, up=None):
        self.number, self.ip, port = number, f"198.18.{number}.2", f"p{number}"
        self.enter, self.port = ["nsenter", f"--net=/run/netns/h{number}"], port
        sh(
            "ip -batch -",
            f"""netns add h{number}
            link add {port} address 02:00:00:00:00:01 type veth \
                peer name eth0 address 02:00:00:00:00:02 gso_max_segs 1 netns h{number}
            address add 198.18.{number}.1/24 dev {port}\nlink set {port} up
            neighbour add {self.ip} lladdr 02:00:00:00:00:02 dev {port} nud permanent\n""",
        )
        self.sh(
            "ip -batch -",
            f"""link set lo up\naddress add {self.ip}/24 dev eth0\nlink set eth0 up
            neighbour add 198.18.{number}.1 lladdr 02:00:00:00:00:01 dev eth0 nud permanent
            route add default via 198.18.{number}.1\n""",
        )
        if up:
            self.sh(f"tc qdisc replace dev eth0 root tbf rate {up}kbit burst {max(4, up // 2000)}k latency 200ms")

    def sh(self, line, feed=None):
        return sh(" ".join([*self.enter, line]), feed)

    def sent(self):
        """The bytes that it has sent."""
        return int(re.search(rf"(?m)^ *{self.port}: *(\d+)", open("/proc/thread-self/net/dev").read())[1])


class Watcher:
    """`runs` are [when it came out, first packet, end], and `wrong` counts packets that were not the input's."""

    def __init__(self, name, host):
        self.name, self.host, self.runs, self.wrong, self.rest = name, host, [], 0, b""


class Rig(sandbox.Sandbox):
    """Hosts 1 to 9 are for servers. A packet is held for the sum of its two hosts' distances, in ms."""

    def __init__(self, program, kbit=2000, seed=1, loss=0, distances=None, has_delay=True, gop=50):
        sandbox.seal()
        sh("mkdir -p /run/netns; mount -t tmpfs none /run/netns")
        super().__init__(program)
        sp.run(["mount", "-t", "tmpfs", "-o", "size=8g", "tmpfs", self.folder], check=True)
        self.in_memory = True
        self.video, self.input, self.random = Video(seed, 0, kbit, gop), bytearray(), random.Random(seed)
        self.kbit, self.went, self.sinks, self.watchers, self.began, self.lag = kbit, [], [], [], None, 0
        self.poll, self.readers, self.next_host, self.is_feeding, self.is_starving = select.epoll(), {}, 10, True, True
        sh("cd /proc/sys/net/ipv4; echo 1 > ip_forward; for c in all default; do echo 0 > conf/$c/rp_filter; done")
        self.line = None
        if has_delay:
            access = [(distances or {}).get(n, 5 if n < 10 else 3 + n * 13 % 35) for n in range(256)]
            self.line = self.spawn(
                "line",
                [
                    self.program + "-lab",
                    "line",
                    "far",
                    self.path("line"),
                    "[[0]]",
                    "--access",
                    ",".join(map(str, access)),
                ],
            )
            sp.run(["chrt", "--rr", "--pid", "1", str(self.line.pid)], stderr=sp.DEVNULL)
            sandbox.wait_for(lambda: os.path.exists("/proc/sys/net/ipv4/conf/far"), 5)
            sh(
                """echo 0 > /proc/sys/net/ipv4/conf/far/rp_filter; ip link set far txqueuelen 10000 up
                ip route add default dev far table 10
                ip rule add pref 10 iif far lookup main; ip rule add pref 11 iif lo lookup main
                ip rule add pref 20 lookup 10"""
            )
        sh(
            "nft -f -",
            f"""table ip net {{ set cut {{ type ipv4_addr; }}
            chain pass {{ type filter hook forward priority 0; meta l4proto icmp drop
            ip saddr @cut drop; ip daddr @cut drop
            {f"iifname != far numgen random mod 100 < {loss} drop;" if loss else ""} }}; }}""",
        )
        threading.Thread(target=self.listen, daemon=True).start()

    def now(self):
        return time.time() - self.began if self.began else 0

    def until(self, when):
        if not self.began:
            self.began = time.time()
            threading.Thread(target=self.feed, daemon=True).start()
        time.sleep(max(0, when - self.now()))

    def cut(self, host, is_cut=True):
        sh(f"nft {'add' if is_cut else 'delete'} element ip net cut {{ {host.ip} }}")

    def start_origin(self, name, host, cap, *flags, wrap=(), env=None):
        process, self.link = self.origin(
            name,
            "--listen",
            f"{host.ip}:7350",
            "--cap",
            f"{cap}kbit",
            "--bitrate",
            f"{self.kbit}kbit",
            "--log-format",
            "json",
            *flags,
            wrap=[*host.enter, *wrap],
            env=env,
        )
        fcntl.fcntl(process.stdin, 1031, 1 << 20), os.set_blocking(process.stdin.fileno(), False)
        process.fed, process.host, process.name = len(self.input), host, name
        self.sinks.append(process)
        return process

    def start_pair(self, cap, *flags, **options):
        a, b = Host(1), Host(2)
        first = self.start_origin("a", a, cap, "--standby", f"{b.ip}:7350", *flags, **options)
        link = self.link
        os.makedirs(self.path("b")), shutil.copy(self.path("a/key"), self.path("b/key"))
        second = self.start_origin("b", b, cap, "--standby-for", f"{a.ip}:7350", *flags, **options)
        self.link = link
        return first, second

    def roles(self, first, second):
        """The origin that is broadcasting, by the standby's last word, and then the other."""
        changes = [
            it["message"]
            for it in self.notes("b", "note")
            if re.search("now broadcasting|has taken over", it["message"])
        ]
        return (second, first) if changes and "now broadcasting" in changes[-1] else (first, second)

    def video_in(self, *folders):
        """About how many seconds of video those folders hold."""
        total = 0
        for folder, _, names in (it for top in folders for it in os.walk(self.path(top))):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    total += os.path.getsize(os.path.join(folder, name))
        return total / (self.kbit * 125)

    def home(self, up=None):
        self.next_host += 1
        return Host(self.next_host - 1, up)

    def homes(self, count, low, high):
        """Uplinks are spread evenly on a logarithmic scale."""
        rates = [int(low * (high / low) ** ((i + 0.5) / count)) for i in range(count)]
        self.random.shuffle(rates)
        return [self.home(it) for it in rates]

    def join(self, host, *flags, env=None, wrap=()):
        it = Watcher(f"v{len(self.watchers)}", host)
        argv = [
            *host.enter,
            *wrap,
            self.program,
            "watch",
            self.link,
            "--no-port-mapping",
            "--output",
            "-",
            "--events",
            self.path(it.name + ".json"),
            *flags,
        ]
        it.process, it.started = self.spawn(it.name, argv, env, stdout=sp.PIPE, bufsize=0), self.now()
        fcntl.fcntl(it.process.stdout, 1031, 1 << 20)
        self.readers[it.process.stdout.fileno()] = it
        self.poll.register(it.process.stdout, select.EPOLLIN)
        self.watchers.append(it)
        return it

    def feed(self):
        while self.is_feeding:
            frame, due = self.video.next_frame(), len(self.went) / FPS
            time.sleep(max(0, due - self.now()))
            self.input += frame
            self.went.append(self.now())
            self.lag = max(self.lag, self.went[-1] - due)
            for sink in list(self.sinks):
                with contextlib.suppress(OSError, ValueError):
                    while sink.fed < len(self.input):
                        sink.fed += os.write(sink.stdin.fileno(), self.input[sink.fed : sink.fed + (1 << 20)])

    def listen(self):
        while True:
            for fd, _ in self.poll.poll():
                it, data, at = self.readers[fd], os.read(fd, 1 << 20), self.now()
                if not data:
                    self.poll.unregister(fd)
                    it.process.stdout.close()
                    continue
                data = it.rest + data
                data, it.rest = data[: len(data) // 188 * 188], data[len(data) // 188 * 188 :]
                pieces = (
                    [data]
                    if data and self.input.startswith(data, number(data) * 188)
                    else [data[i : i + 188] for i in range(0, len(data), 188)]
                )
                for n, piece in enumerate(pieces):
                    first = number(piece)
                    if not self.input.startswith(piece, first * 188):
                        it.wrong += 1
                    elif n and it.runs and it.runs[-1][2] == first:
                        it.runs[-1][2] += 1
                    else:
                        it.runs.append([at, first, first + len(piece) // 188])

    def starve(self, processes, share, stops, seconds, seed=1):
        """Stops them together for that `share` of the time, in stops whose lengths in ms are drawn from a range."""

        def ration():
            draw, end = random.Random(seed), time.time() + seconds
            while time.time() < end and self.is_starving:
                stop = stops[0] * (stops[1] / stops[0]) ** draw.random() / 1000
                for order, length in (
                    (signal.SIGSTOP, stop),
                    (signal.SIGCONT, stop * (1 - share) / share * draw.uniform(0.5, 1.5)),
                ):
                    for process in processes:
                        process.send_signal(order)
                    time.sleep(length)

        thread = threading.Thread(target=ration, daemon=True)
        thread.start()
        return thread

    # What viewers got

    def packet_at(self, when):
        return self.video.starts[bisect.bisect(self.went, when)]

    def age(self, run):
        return run[0] - self.went[min(len(self.went), bisect.bisect(self.video.starts, run[1])) - 1]

    def share(self, watcher, start, end):
        """Of the input between those times, the share that it played."""
        low, high = self.packet_at(start), self.packet_at(end)
        return sum(max(0, min(high, b) - max(low, a)) for _, a, b in watcher.runs) / max(1, high - low)

    def mean_share(self, watchers, start, end):
        return sum(self.share(it, start, end) for it in watchers) / len(watchers)

    def delay(self, watchers, start, end):
        ages = sorted(self.age(run) for it in watchers for run in it.runs if start <= run[0] < end)
        return ages[len(ages) // 2] if ages else float("nan")

    def longest_still(self, watcher, start, end):
        times = [start, *(run[0] for run in watcher.runs if start < run[0] < end), end]
        return max(b - a for a, b in zip(times, times[1:], strict=False))

    def wrongs(self):
        """What no viewer may ever do."""
        found = []
        for it in self.watchers:
            back = [(round(b[0], 2), a[2] - b[1]) for a, b in zip(it.runs, it.runs[1:], strict=False) if b[1] < a[2]]
            late = [round(self.age(run), 2) for run in it.runs if self.age(run) > 8]
            found += [
                f"{it.name} {what}: {these}"
                for what, these in [
                    ("played wrong bytes", it.wrong),
                    ("went back", back[:3]),
                    ("played late", late[:3]),
                ]
                if these
            ]
        return found

    def notes(self, name, *kinds):
        lines = [json.loads(it) for it in self.said(name).split("\n")[:-1] if it.startswith("{")]
        return [it for it in lines if it["event"] in (kinds or ("note", "warning", "cleared", "exit"))]

    def metrics(self, host, port=7390):
        text = sp.run(
            [*host.enter, "curl", "-s", "-m", "3", f"http://127.0.0.1:{port}/metrics"], capture_output=True, text=True
        ).stdout
        return {k: float(v) for k, v in re.findall(r"(?m)^swarmcast_(\S+) (\S+)", text)}


def costs(process):
    """Its resident megabytes, descriptors and processor seconds."""
    try:
        fields = open(f"/proc/{process.pid}/stat").read().rsplit(")", 1)[1].split()
        return (
            round(int(fields[21]) * 4096 / 1e6),
            len(os.listdir(f"/proc/{process.pid}/fd")),
            (int(fields[11]) + int(fields[12])) / 100,
        )
    except OSError:
        return 0, 0, 0


def side_by_side(*cases):
    """Runs this script once for each case, all at once. In such a run it returns its case, and otherwise what each
    printed last."""
    if "CASE" in os.environ:
        return os.environ["CASE"]
    jobs = {
        it: sp.Popen([sys.executable, "-B", *sys.argv], env={**os.environ, "CASE": it}, stdout=sp.PIPE, text=True)
        for it in cases
    }
    results = {}
    for case, job in jobs.items():
        lines = job.communicate()[0].splitlines()
        if job.returncode or not lines:
            for other in jobs.values():
                other.terminate()
            sandbox.failed(f"{case}: {lines[-3:]}")
        results[case] = json.loads(lines[-1])
    return results


def report(result):
    print(json.dumps(result))
    sandbox.finish(0)
