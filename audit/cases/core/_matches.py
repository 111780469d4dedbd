"""_cluster's hosts and faults, with `swarmcast serve` for origins. Each match's packets carry its own number."""

import glob
import json
import os
import re
import shutil
import subprocess as sp
import sys
import time
from _cluster import HERE, WORK, Bag, Cluster, Host, sh

TOKEN = "0123456789abcdef" * 2


class Matches(Cluster):
    def __init__(self, *args, **options):
        super().__init__(*args, **options)
        self.matches, self.studio, self.calls = {}, Host(9), []
        sh(f"nft insert rule ip net pass ip saddr {self.studio.ip} goto cuts")

    def feed(self):
        pass

    def api(self, node, method, target, body=None, timeout=8):
        row = dict(node=node.name, method=method, target=target, body=body, sent=time.time())
        argv = ["curl", "-s", "-m", str(timeout), "--interface", "127.0.0.1", "-X", method, "-w", "\n%{http_code}"]
        argv += ["-H", f"Authorization: Bearer {TOKEN}", f"http://{node.host.ip}:7350/api/{target}"]
        argv += ["-d", json.dumps(body)] * (body is not None)
        text, _, code = sp.run([*node.host.enter, *argv], capture_output=True, text=True).stdout.rpartition("\n")
        try:
            answer = json.loads(text)
        except ValueError:
            answer, code = {}, 0
        self.calls.append(dict(row, got=time.time(), status=int(code), answer=answer))
        return int(code), answer

    def ask(self, *request):
        """Whichever server answers."""
        for node in sorted(self.of("origin"), key=lambda it: it.busy):
            status, answer = self.api(node, *request)
            if 200 <= status < 300:
                return answer

    def start_servers(self):
        for node in self.of("origin"):
            self.start(node)
        for node in self.of("origin"):
            assert self.wait_for(lambda n=node: self.api(n, "GET", "streams")[0] == 200, 20), self.said(node)
        shutil.copytree(f"{WORK}/a", f"{WORK}/first", ignore=shutil.ignore_patterns("*reserve*", "*.tmp", "*.new"))
        self.link = open(f"{WORK}/a/link").read().strip()
        self.relay_link = self.ask("POST", "tickets", dict(relay=True))["link"]
        for node in self.of("tracker"):
            key = self.run("tracker-key", "--data", f"{WORK}/a", "--for", f"{node.host.ip}:7351")
            os.write(os.open(f"{WORK}/{node.name}.key", os.O_WRONLY | os.O_CREAT, 0o600), key.encode())
            node.args = ["--key", f"{WORK}/{node.name}.key"]
        for node in self.of("edge", "tracker", "relay"):
            self.start(node)
        self.until(0.1)

    def match(self, name, kbit, **settings):
        answer = self.ask("PUT", f"streams/{name}", dict(bitrate=[f"{kbit}kbit"], **settings))
        it = self.matches[name] = Bag(number=len(self.matches), kbit=kbit, paid=bool(settings.get("tickets")), **answer)
        urls = [url for side in ("main", "standby") if (url := it.publish[side])]
        self.add(f"e-{name}", "encoder", self.studio, name, [it.number, kbit, self.terms.gop, self.began, *urls])
        return it

    def audience(self, match, count, way, ticket=None):
        """Ways: app, office (no UDP), alone (no peers), tv."""
        options = dict(
            app={},
            office=dict(up=(5000, 5000), nats="office"),
            alone=dict(up=(5000, 5000), nats="cone", args=["--peers", "none"]),
            tv=dict(up=(5000, 5000), nats="cone", kind="television"),
        )
        nodes = self.homes(count, f"{match.name}/{way}", **options[way])
        for node in nodes:
            its = ticket
            if its is None and match.paid:
                its = self.ask("POST", "tickets", dict(stream=match.id))["ticket"]
            node.address = match.hls if way == "tv" else match.link
            node.address += ("&" if "?" in node.address else "?") + f"ticket={its}" if its else ""
        return nodes

    def keep_disk(self, node):
        for path in glob.glob(f"{WORK}/{node.name}/streams/*/log/*.seg"):
            os.makedirs(to := f"{WORK}/record/logs/{path.split('/')[-3]}", exist_ok=True)
            if os.path.getmtime(path) >= node.life.started:
                shutil.copy(path, f"{to}/{node.life.name}-{os.path.basename(path)}")

    def fault(self, node, kind, seconds, others=()):
        super().fault(node, kind, seconds, others)
        if kind in ("power", "kill-empty"):
            shutil.rmtree(f"{WORK}/{node.name}.memory", ignore_errors=True)

    def role(self, node):
        return node.kind

    def start(self, node):
        if node.kind in ("edge", "tracker", "relay"):
            return super().start(node)
        t, ip, name = self.terms, node.host.ip, f"{node.name}.{sum(it.node == node.name for it in self.lives)}"
        life = Bag(name=name, node=node.name, started=time.time(), ended=None, killed=False, code=None, sink=None)
        at, out = f"{WORK}/record/{name}", sp.DEVNULL
        env = dict(os.environ, SWARMCAST_LOG="debug" if self.debug else "info")
        if node.kind == "origin":
            os.makedirs(memory := f"{WORK}/{node.name}.memory", exist_ok=True)
            flags = f"--data {WORK}/{node.name} --listen {ip}:7350 --cap {t.cap}kbit --api-token {TOKEN}"
            flags += f" --input srt://{ip}:9000 --log-format json" + " --hls" * t.hls
            pairing = " --standby 198.18.2.2:7350" if node.name == "a" else " --standby-for 198.18.1.2:7350"
            flags += pairing * t.standby
            flags += f" --edge http://198.18.3.2:8080 --edge-budget {t.budget}kbit" * bool(t.budget)
            flags += "".join(f" --tracker {it.host.ip}:7351" for it in self.of("tracker"))
            argv = [self.binary, "serve", *flags.split(), *self.more]
            env.update(RUNTIME_DIRECTORY=memory, LD_PRELOAD=f"{WORK}/shim.so", SHIM_AT=at)
        elif node.kind == "encoder":
            argv, out = [sys.executable, "-B", f"{HERE}/_srt_feed.py"], open(f"{at}.feed", "w")
        elif node.kind == "television":
            argv = [sys.executable, "-B", f"{HERE}/_hls_player.py", node.address, f"{at}.hls"]
        else:
            life.sink = sp.Popen([f"{WORK}/probe", "sink", f"{at}.out"], stdin=sp.PIPE)
            argv = [self.binary, "watch", node.address, "--no-port-mapping", "--output", "-"]
            argv += ["--events", f"{at}.events"]
            out = life.sink.stdin
        with open(f"{at}.err", "w") as log:
            argv = [*node.host.enter, *map(str, argv + node.args)]
            life.process = sp.Popen(argv, env=env, stdin=sp.DEVNULL, stdout=out, stderr=log, start_new_session=True)
        life.sink and life.sink.stdin.close()
        node.life = life
        self.lives.append(life)

    def rows(self, node, ending):
        path = f"{WORK}/record/{node.life.name}.{ending}"
        text = open(path).read() if os.path.exists(path) else ""
        return [json.loads(it) for it in re.findall(r".+\n", text)]

    def plays(self, node):
        """When a viewer played, or a television got a segment."""
        if node.kind == "television":
            return [it["got"] - self.began for it in self.rows(node, "hls") if "pictures" in it]
        return [it["unix_ms"] / 1000 - self.began for it in self.rows(node, "events") if it["event"] == "played"]

    def metrics(self, node):
        return {k: float(v) for k, v in re.findall(r"(?m)^swarmcast_(.+) (\S+)\n", self.get(node, "/metrics"))}
