"""A sealed cluster of real programs, its faults, and the record of what went in and came out. Run it from a checkout's
root, as root.

Hosts are those of audit/promises: a namespace each, behind this router, with loss, delay, a shaped uplink and a NAT.
Origins a and b are hosts 1 and 2, the edge is 3, trackers t0.. are 4 to 6, and relays r0.. are 7 to 9.
"""

import bisect
import contextlib
import fcntl
import glob
import json
import os
import random
import re
import shutil
import signal
import subprocess as sp
import sys
import threading
import time
import traceback
from types import SimpleNamespace as Bag
from _video import FPS, Video

HERE, RIG, WORK = (
    os.path.dirname(os.path.abspath(__file__)),
    os.path.abspath("audit/promises/check_promises"),
    "/run/cluster",
)
sys.path.append(RIG)
from stage import Host, sh


def seal(seconds):
    """Runs this script again in namespaces of its own. All that it starts ends with it, within `seconds`."""
    if os.getpid() != 1 or not os.environ.get("SEALED"):
        os.environ["SEALED"] = "1"
        os.execvp(
            "timeout",
            [
                "timeout",
                "-s",
                "KILL",
                str(int(seconds)),
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--mount-proc",
                "--kill-child",
                sys.executable,
                "-B",
                *sys.argv,
            ],
        )
    sh(f"mount -t tmpfs -o size=5g none /run; mkdir {WORK}; ip link set lo up")
    for name in [it for it in os.environ if it.lower().endswith("_proxy")]:
        del os.environ[name]
    sys.excepthook = lambda *error: (traceback.print_exception(*error), sys.stdout.flush(), os._exit(2))
    threading.excepthook = lambda it: sys.excepthook(it.exc_type, it.exc_value, it.exc_traceback)


def hurry(pid):
    """Wires, the encoder and the recorders must not wait for a processor."""
    with contextlib.suppress(OSError):
        os.sched_setscheduler(pid, os.SCHED_RR, os.sched_param(1))


class Cluster:
    def __init__(
        self,
        binary,
        seed,
        rates=(1000,),
        cap=12000,
        standby=True,
        budget=0,
        trackers=0,
        relays=0,
        relay_cap=8000,
        hls=False,
        paid=False,
        loss=5,
        gop=50,
        max_delay=8,
        more=(),
        debug=False,
    ):
        self.binary, self.random, self.more, self.debug = (
            os.path.abspath(binary),
            random.Random(seed),
            list(more),
            debug,
        )
        self.terms = Bag(
            seed=seed,
            rates=list(rates),
            cap=cap,
            standby=standby,
            budget=budget,
            trackers=trackers,
            relays=relays,
            relay_cap=relay_cap,
            tracker_cap=5000,
            hls=hls,
            paid=paid,
            loss=loss,
            gop=gop,
            max_delay=max_delay,
        )
        self.videos = [Video(seed, n, it, gop) for n, it in enumerate(rates)]
        self.nodes, self.lives, self.faults, self.timers, self.taps, self.went, self.polls = {}, [], [], [], {}, [], []
        self.began = self.input_ended = None
        self.next_host, self.late_frames = 10, [0] * len(rates)  # Each rendition's encoder may be a little behind.
        sh(
            f"cc -O2 -o {WORK}/probe {HERE}/_probe.c; cc -O2 -DSHIM -shared -fPIC -o {WORK}/shim.so {RIG}/helper.c;"
            f" mkdir {WORK}/record"
        )
        distances = ",".join(str(5 if it < 10 else 3 + it * 13 % 35) for it in range(256))
        self.line = sp.Popen([f"{self.binary}-lab", "line", "far", f"{WORK}/line", "[[0]]", "--access", distances])
        hurry(self.line.pid)
        sh("""for i in $(seq 200); do test -e /proc/sys/net/ipv4/conf/far && break; sleep 0.05; done
            cd /proc/sys/net/ipv4; echo 1 > ip_forward; for c in all default far; do echo 0 > conf/$c/rp_filter; done
            ip link set far txqueuelen 10000 up; ip route add default dev far table 10
            ip rule add pref 10 iif far lookup main; ip rule add pref 11 iif lo lookup main
            ip rule add pref 20 lookup 10""")
        sh(
            "nft -f -",
            f"""table ip net {{ chain cuts {{ }}
            chain pass {{ type filter hook forward priority 0; meta l4proto icmp drop; jump cuts
                {f"iifname != far numgen random mod 100 < {loss} drop" if loss else ""}
            }}
            chain own {{ type filter hook output priority 0; meta l4proto icmp drop; }}; }}""",
        )
        self.cuts = []
        plan = [("a", "origin", 1)] + [("b", "origin", 2)] * standby + [("edge", "edge", 3)] * bool(budget)
        plan += [(f"t{n}", "tracker", 4 + n) for n in range(trackers)] + [
            (f"r{n}", "relay", 7 + n) for n in range(relays)
        ]
        for name, kind, number in plan:
            self.tap(self.add(name, kind, Host(number)))

    def add(self, name, kind, host, group=None, args=()):
        self.nodes[name] = Bag(
            name=name, kind=kind, host=host, group=group, args=list(args), life=None, busy=False, behind=0, moves=0
        )
        return self.nodes[name]

    def __getitem__(self, name):
        return self.nodes[name]

    def of(self, *kinds):
        return [it for it in self.nodes.values() if it.kind in kinds]

    def tap(self, node):
        self.taps[node.name] = sp.Popen([f"{WORK}/probe", "tap", node.host.port, f"{WORK}/record/{node.name}.tap"])

    def homes(
        self,
        count,
        group,
        up=(500, 20000),
        nats="open open open cone cone cone cone cone cone symmetric",
        args=(),
        kind="viewer",
    ):
        rates, nats, made = (
            [int(up[0] * (up[1] / up[0]) ** ((i + 0.5) / count)) for i in range(count)],
            nats.split(),
            [],
        )
        self.random.shuffle(rates)
        for i, rate in enumerate(rates):
            made.append(
                self.add(f"v{self.next_host}", kind, Host(self.next_host, rate, nats[i % len(nats)]), group, args)
            )
            self.next_host += 1
            if args:
                self.tap(made[-1])
        return made

    def run(self, *args):
        return sp.run([self.binary, *args], check=True, capture_output=True, text=True).stdout.strip()

    def start_servers(self):
        for node in self.of("origin", "edge", "tracker", "relay"):
            if node.name == "b":
                os.mkdir(f"{WORK}/b"), shutil.copy(f"{WORK}/a/key", f"{WORK}/b/key")
            self.start(node)
            if node.name == "a":
                assert self.wait_for(
                    lambda: os.path.exists(f"{WORK}/a/link") and "swarmcast://" in self.said(node),  # noqa: B023
                    15,  # noqa: B023
                ), self.said(node)
                self.link, self.relay_link = (
                    open(f"{WORK}/a/link").read().strip(),
                    self.run("ticket", "--data", f"{WORK}/a", "--relay"),
                )
                for tracker in self.of("tracker") if self.terms.paid else []:
                    key = self.run("tracker-key", "--data", f"{WORK}/a", "--for", f"{tracker.host.ip}:7351")
                    os.write(os.open(f"{WORK}/{tracker.name}.key", os.O_WRONLY | os.O_CREAT, 0o600), key.encode())
                shutil.copytree(
                    f"{WORK}/a", f"{WORK}/first", ignore=shutil.ignore_patterns("*reserve*", "*.tmp", "*.new")
                )

    def said(self, node):
        return open(f"{WORK}/record/{node.life.name}.err", errors="replace").read()

    def start(self, node):
        t, ip, name = self.terms, node.host.ip, f"{node.name}.{sum(it.node == node.name for it in self.lives)}"
        life = Bag(
            name=name, node=node.name, started=time.time(), ended=None, killed=False, code=None, pipes=[], sink=None
        )
        at, env, out = (
            f"{WORK}/record/{name}",
            dict(os.environ, SWARMCAST_LOG="debug" if self.debug else "info"),
            sp.DEVNULL,
        )
        if node.kind == "origin":
            argv = [
                self.binary,
                "origin",
                "--data",
                f"{WORK}/{node.name}",
                "--listen",
                f"{ip}:7350",
                "--cap",
                f"{t.cap}kbit",
                "--bitrate",
                ",".join(f"{it}kbit" for it in t.rates),
                "--max-delay",
                t.max_delay,
                *self.more,
            ]
            for n in range(len(t.rates)):
                os.mkfifo(f"{WORK}/{name}.in{n}")
                life.pipes.append(
                    Bag(fd=os.open(f"{WORK}/{name}.in{n}", os.O_RDWR | os.O_NONBLOCK), unsent=bytearray())
                )
                fcntl.fcntl(life.pipes[-1].fd, 1031, 1 << 20)
                argv += ["--input", f"{WORK}/{name}.in{n}"]
            argv += ["--input-delay", "0"] * (len(t.rates) > 1) + ["--end-after", "30"] * bool(t.standby and t.rates)
            argv += (
                []
                if not t.standby
                else ["--standby", "198.18.2.2:7350"]
                if node.name == "a"
                else ["--standby-for", "198.18.1.2:7350"]
            )
            argv += ["--edge", "http://198.18.3.2:8080", "--edge-budget", f"{t.budget}kbit"] * bool(t.budget)
            argv += (
                [word for it in self.of("tracker") for word in ("--tracker", f"{it.host.ip}:7351")]
                + ["--hls"] * t.hls
                + ["--require-tickets"] * t.paid
            )
            env.update(LD_PRELOAD=f"{WORK}/shim.so", SHIM_AT=at)  # It notes each sync, and can hold one up.
        elif node.kind == "edge":
            folder = f"{WORK}/edge"
            os.makedirs(folder, exist_ok=True)
            # There is no systemd here, so this does what the guide adds to nginx's service.
            before = re.search(r"ExecStartPre=(.*)", open("docs/broadcaster/guide.md").read())[1]
            sp.run(before.replace("/var/lib/nginx", folder).split(), check=True)
            text = (
                open(f"{WORK}/first/edge-nginx.conf")
                .read()
                .replace(f"{WORK}/a/", f"{WORK}/first/")
                .replace("/var/lib/nginx", folder)
            )
            text = text.replace(
                "/var/log/nginx/swarmcast.log swarmcast buffer=64k flush=1s", f"{WORK}/record/edge.log swarmcast"
            )
            text = text.replace(
                "$upstream_cache_status $uri'", "$upstream_cache_status $uri $remote_addr $request_time'"
            )
            paths = "".join(f"{it}_temp_path {folder}/{it};" for it in "client_body proxy fastcgi uwsgi scgi".split())
            open(f"{folder}/conf", "w").write(
                f"daemon off; user root; pid {folder}/pid; events {{ worker_connections 4096; }} http {{ access_log"
                f" off; {paths} {text} }}"
            )
            argv = ["nginx", "-c", f"{folder}/conf", "-e", f"{at}.errors"]
        elif node.kind == "tracker":
            argv = [
                self.binary,
                "tracker",
                self.link,
                "--listen",
                f"{ip}:7351",
                "--cap",
                f"{t.tracker_cap}kbit",
                "--metrics",
                "127.0.0.1:7390",
            ]
            argv += ["--key", f"{WORK}/{node.name}.key"] * t.paid
        elif node.kind == "relay":
            argv = [
                self.binary,
                "relay",
                self.relay_link,
                "--listen",
                f"{ip}:7353",
                "--cap",
                f"{t.relay_cap}kbit",
                "--metrics",
                "127.0.0.1:7390",
            ]
        else:
            link = self.run("ticket", "--data", f"{WORK}/first") if t.paid else self.link
            if node.kind == "television":
                query = "?ticket=" + re.search(r"ticket=([\w.-]+)", link)[1] if t.paid else ""
                argv = [
                    sys.executable,
                    "-B",
                    f"{HERE}/_hls_player.py",
                    f"http://198.18.3.2:8080/hls/master.m3u8{query}",
                    f"{at}.hls",
                ]
            else:
                life.sink = sp.Popen([f"{WORK}/probe", "sink", f"{at}.out"], stdin=sp.PIPE)
                hurry(life.sink.pid)
                argv, out = (
                    [self.binary, "watch", link, "--no-port-mapping", "--output", "-", "--events", f"{at}.events"],
                    life.sink.stdin,
                )
        with open(f"{at}.err", "w") as log:
            life.process = sp.Popen(
                [*node.host.enter, *map(str, argv + node.args)],
                env=env,
                stdin=sp.DEVNULL,
                stdout=out,
                stderr=log,
                start_new_session=True,
            )
        life.sink and life.sink.stdin.close()
        node.life = life
        self.lives.append(life)

    def join(self, nodes, start, over):
        for i, node in enumerate(nodes):
            self.at(start + over * i / len(nodes), self.start, node)

    # Faults

    def signal(self, life, which):
        with contextlib.suppress(ProcessLookupError):
            life.process.poll() is None and os.killpg(life.process.pid, which)

    def set_cuts(self):
        sh("nft -f -", "flush chain ip net cuts\n" + "".join(f"add rule ip net cuts {it} drop\n" for it in self.cuts))

    def keep_disk(self, node):
        """Keeps an origin's log as one of its lives left it."""
        os.makedirs(f"{WORK}/record/logs", exist_ok=True)
        for path in glob.glob(f"{WORK}/{node.name}/log/*.seg"):
            if os.path.getmtime(path) >= node.life.started:
                shutil.copy(path, f"{WORK}/record/logs/{node.life.name}-{os.path.basename(path)}")

    def snapshot(self, node):
        """The disk that `kill-old` brings back."""
        sp.run(
            f"rm -rf {WORK}/{node.name}.old; cp -a {WORK}/{node.name} {WORK}/{node.name}.old",
            shell=True,
            stderr=sp.DEVNULL,
        )

    def fault(self, node, kind, seconds, others=()):
        """Kinds: kill, term, power (no resets are sent), kill-old, kill-empty, pause, cut, mute (nothing gets out),
        deaf (nothing gets in), disk (syncs hang), player (stops reading), move (a new address behind its NAT), slow (a
        downlink too thin for the best rendition). With `others`, a cut is only from those nodes."""
        life, ip, rules = node.life, node.host.ip, []
        row = dict(
            node=node.name,
            role=self.role(node),
            life=life.name,
            kind=kind,
            others=[it.name for it in others],
            start=time.time(),
            end=None,
        )
        them = "{{ {} }}".format(", ".join(it.host.ip for it in others)) if others else "0.0.0.0/0"
        rules += [f"ip saddr {ip} ip daddr {them}"] * (kind in ("cut", "mute", "power")) + [
            f"ip daddr {ip} ip saddr {them}"
        ] * (kind in ("cut", "deaf", "power"))
        self.faults.append(row)
        node.busy, is_death = True, kind in ("kill", "term", "power", "kill-old", "kill-empty")
        if rules:
            self.cuts += rules
            self.set_cuts()
        if is_death:
            life.killed, life.ended = life.process.poll() is None, life.ended or time.time()
            self.signal(life, signal.SIGTERM if kind == "term" else signal.SIGKILL)
        kind == "pause" and self.signal(life, signal.SIGSTOP)
        kind == "player" and life.sink.send_signal(signal.SIGSTOP)
        kind == "slow" and node.host.downlink(int(max(self.terms.rates) * 0.8))
        if kind == "move":
            node.moves += 1
            net = f"10.0.{node.host.number}"
            node.host.sh(
                "ip -batch -",
                f"""address flush dev eth0\naddress add {net}.{2 + node.moves}/24 dev eth0
                neighbour replace {net}.1 lladdr 02:00:00:00:00:01 dev eth0 nud permanent
                route add default via {net}.1\n""",
            )
        kind == "disk" and open(f"{WORK}/record/{life.name}.stall", "w").close()

        def end():
            for rule in rules:
                self.cuts.remove(rule)
            rules and self.set_cuts()
            kind == "pause" and self.signal(life, signal.SIGCONT)
            kind == "player" and life.sink.send_signal(signal.SIGCONT)
            kind == "slow" and node.host.downlink(None)
            kind == "disk" and os.unlink(f"{WORK}/record/{life.name}.stall")
            if is_death:
                self.signal(life, signal.SIGKILL), life.process.wait()
                node.kind == "origin" and self.keep_disk(node)
                folder = f"{WORK}/{node.name}"
                if kind in ("kill-old", "kill-empty") and os.path.exists(folder):
                    shutil.rmtree(folder)
                    if kind == "kill-old" and os.path.exists(folder + ".old"):
                        sh(f"cp -a {folder}.old {folder}")
                    elif node.kind == "origin":
                        os.mkdir(folder), shutil.copy(f"{WORK}/first/key", folder)
                self.start(node)
            row["end"], node.busy = time.time(), False

        self.at(self.now() + seconds, end)

    def overload(self, count, seconds):
        """Busy loops on this run's own processors."""
        self.faults.append(
            dict(
                node="machine",
                role="machine",
                life=None,
                kind="overload",
                others=[],
                start=time.time(),
                end=time.time() + seconds,
            )
        )
        for _ in range(count):
            sp.Popen(["timeout", str(seconds), "sh", "-c", "while :; do :; done"], start_new_session=True)

    def active(self):
        """The origin that says that it broadcasts. If both do, as when one is dead, the last to write to its log."""

        def says_so(node):
            said = self.said(node)
            return said.rfind("This origin is now broadcasting") > said.rfind("this origin is standing by")

        def written(node):
            return max(
                [os.path.getmtime(it) for it in glob.glob(f"{WORK}/{node.name}/log/*.seg") if os.path.getsize(it)],
                default=0,
            )

        return max(self.of("origin"), key=lambda node: (says_so(node), written(node)))

    def passive(self):
        return next((it for it in self.of("origin") if it is not self.active()), None)

    def role(self, node):
        return node.kind if node.kind != "origin" else "active" if node is self.active() else "passive"

    def get(self, node, path):
        return sp.run(
            [*node.host.enter, "curl", "-s", "-m", "1", f"http://127.0.0.1:7390{path}"], capture_output=True, text=True
        ).stdout

    def metrics(self, node):
        return {k: float(v) for k, v in re.findall(r"(?m)^swarmcast_(\S+) (\S+)", self.get(node, "/metrics"))}

    # Time

    def now(self):
        return time.time() - self.began if self.began else 0

    def at(self, when, action, *args):
        bisect.insort(self.timers, (when, action, args), key=lambda it: it[0])

    def until(self, end):
        if not self.began:
            self.began = time.time()
            threading.Thread(target=self.feed, daemon=True).start()
            threading.Thread(target=self.poll, daemon=True).start()
        while self.now() < end:
            if self.timers and self.timers[0][0] <= self.now():
                _, action, args = self.timers.pop(0)
                action(*args)
                continue
            time.sleep(0.02)
            for life in self.lives:
                if not life.ended and life.process.poll() is not None:
                    life.ended, life.code = time.time(), life.process.returncode

    def wait_for(self, test, seconds):
        end = time.time() + seconds
        while not test() and time.time() < end:
            self.until(self.now() + 0.05) if self.began else time.sleep(0.05)
        return test()

    def poll(self):
        while not self.input_ended:
            time.sleep(4)
            for node in self.of("origin", "tracker", "relay"):
                self.polls.append((time.time(), node.name, self.metrics(node)))

    def feed(self):
        hurry(0)
        made = {}
        for frame in range(10**6):
            time.sleep(max(0, frame / FPS - self.now()))
            if not self.input_ended:
                made[frame] = [it.next_frame() for it in self.videos]
                made.pop(frame - 500, None)
                self.went.append(time.time())
            for node in self.of("origin"):
                for n, pipe in enumerate(node.life.pipes if node.life and not node.life.ended else []):
                    its = frame - node.behind - self.late_frames[n]
                    if its in made:
                        pipe.unsent += made[its][n]
                    if pipe.unsent:
                        with contextlib.suppress(BlockingIOError):
                            del pipe.unsent[: os.write(pipe.fd, pipe.unsent)]
                    elif self.input_ended and pipe.fd and its >= len(self.went):
                        pipe.fd = os.close(pipe.fd)

    def end_input(self):
        self.input_ended = time.time()

    def finish(self, keep=None):
        """Stops everything. Returns the record's folder, of which `keep` gets a copy."""
        end, ended, self.input_ended = time.time(), self.input_ended, self.input_ended or time.time()
        for life in self.lives:
            self.signal(life, signal.SIGKILL)
        time.sleep(0.3)
        verified = {}
        for node in self.of("origin"):
            self.keep_disk(node)
            done = sp.run([self.binary, "verify", f"{WORK}/{node.name}"], capture_output=True, text=True)
            bill = sp.run(
                [self.binary, "report", f"{WORK}/{node.name}", "--json"], capture_output=True, text=True
            ).stdout
            verified[node.name] = dict(code=done.returncode, said=(done.stdout + done.stderr)[-1500:], bill=bill)
        for helper in [self.line, *self.taps.values()]:
            helper.terminate()
        lost = [name for name, it in self.taps.items() if it.wait(10)]
        self.line.wait(10)
        json.dump(
            dict(
                terms=vars(self.terms),
                link=self.link,
                began=self.began,
                end=end,
                input_ended=ended,
                went=self.went,
                faults=self.faults,
                polls=self.polls,
                verified=verified,
                taps_that_lost=lost,
                line=json.load(open(f"{WORK}/line")),
                nodes={
                    it.name: dict(
                        kind=it.kind,
                        ip=it.host.ip,
                        nat=it.host.nat,
                        up=it.host.up,
                        group=it.group,
                        args=it.args,
                        behind=it.behind,
                    )
                    for it in self.nodes.values()
                },
                lives=[
                    {key: getattr(it, key) for key in "name node started ended killed code".split()}
                    for it in self.lives
                ],
            ),
            open(f"{WORK}/record/run.json", "w"),
        )
        if keep := keep or os.environ.get("KEEP"):
            shutil.rmtree(f"{keep}/logs", ignore_errors=True)
            shutil.copytree(f"{WORK}/record", keep, dirs_exist_ok=True)
        return f"{WORK}/record"
