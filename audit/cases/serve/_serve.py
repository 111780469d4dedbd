"""Shared by the cases beside it: `swarmcast serve`, alone or as a pair, in a sealed network. Run them from the
project's root."""

import http.client
import json
import os
import shutil
import signal
import sys
import time

sys.path.insert(1, os.path.join(os.getcwd(), "audit", "cases", "operations"))
from rig import BINARY, BOX, Viewer, failed, metrics, path, run, said, sh, spawn, stop, verdict, wait_for  # noqa: F401

os.environ["PATH"] += ":/usr/sbin:/sbin"
TOKEN = "0123456789abcdef" * 2
# Servers run in this group, by which the firewall tells their calls from anybody else's.
# A user namespace has only one group, so there servers cannot be parted.
with open("/proc/self/gid_map") as groups:
    GROUP = None if groups.read().split()[2] == "1" else 4242


class Server:
    """It listens at 11.NTH.0.1. Its machine's memory is a folder of its own, as under systemd."""

    def __init__(self, name, nth, *flags, data=None, cap="100Mbit"):
        self.name, self.ip, self.flags, self.cap = name, f"11.{nth}.0.1", list(flags), cap
        self.data, self.address, self.dashboard = data or name, f"{self.ip}:7350", f"127.0.0.1:{7400 + nth}"
        self.role, self.env, self.wrap, self.process = [], {}, [], None

    def start(self):
        memory = path(self.name + ".memory")
        os.makedirs(memory, exist_ok=True)
        flags = (
            f"--data {self.data} --listen {self.address} --dashboard {self.dashboard} --cap {self.cap} --api-token"
            f" {TOKEN}"
        )
        flags += f" --input rtmp://{self.ip}:1935 --input srt://{self.ip}:9000 --trust-input-network"
        argv = [*self.wrap, BINARY, "serve", *flags.split(), *self.role, *self.flags]
        self.process = spawn(self.name, argv, {"RUNTIME_DIRECTORY": memory, **self.env}, group=GROUP)
        return self

    def ready(self, seconds=30):
        if not wait_for(lambda: time.sleep(0.1) or self.call("GET", "streams")[0] == 200, seconds):
            failed(f"{self.name} never answered: {said(self.name)[-2000:]}")
        return self

    def kill(self):
        stop(self.process)

    def terminate(self):
        self.process.terminate()
        self.process.wait(20)

    def lose_power(self):
        self.kill()
        shutil.rmtree(path(self.name + ".memory"))

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def call(self, method, target, body=None, timeout=30):
        """The status and the answer. The status is 0 if there was none."""
        connection = http.client.HTTPConnection(self.ip, 7350, timeout=timeout, source_address=("127.0.0.1", 0))
        try:
            body = None if body is None else json.dumps(body)
            connection.request(method, f"/api/{target}", body, {"Authorization": f"Bearer {TOKEN}"})
            reply = connection.getresponse()
            return reply.status, json.loads(reply.read())
        except (OSError, ValueError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            connection.close()

    def add(self, name, **settings):
        status, answer = self.call("PUT", f"streams/{name}", settings)
        if status not in (200, 201):
            failed(f"{self.name} did not add {name}: {status} {answer}")
        return answer

    def show(self, name):
        return self.call("GET", f"streams/{name}")[1]

    def await_state(self, name, state, seconds=25):
        if not wait_for(lambda: time.sleep(0.2) or self.show(name).get("state") == state, seconds):
            failed(f"{name} never became {state} at {self.name}: {self.show(name)} {said(self.name)[-1500:]}")

    def stream(self, *words):
        return run("stream", *words, "--data", self.data)

    def status(self, name):
        code, body = get(self.address, f"/{name}/status")
        return json.loads(body) if code == 200 else {"code": code}

    def warnings(self):
        return sorted(
            name[len("warning") :]
            for name, value in metrics(self.dashboard).items()
            if name.startswith("warning{") and value
        )


def pair(tag, nth, *flags, start=True, **options):
    first, second = Server(tag + "-first", nth, *flags, **options), Server(tag + "-standby", nth + 1, *flags, **options)
    first.role, second.role = ["--standby", second.address], ["--standby-for", first.address]
    if start:
        first.start(), second.start(), first.ready(), second.ready()
    return first, second


def part(a, b, action="drop"):
    """Cuts two servers off from each other."""
    if GROUP is None:
        failed("parting two servers needs real root")
    both = f"{{ {a.ip}, {b.ip} }}"
    between = f"meta skgid {GROUP} ip daddr {both}"
    rules = f"{between} tcp dport 7350 {action}; {between} udp dport 7350 drop"
    sh(
        f"nft 'table ip parted_{a.ip.split('.')[1]} {{ chain out {{ type filter hook output priority 0; {rules}; }};"
        f" }}'"
    )
    time.sleep(0.3)


def join(a, b):
    sh(f"nft delete table ip parted_{a.ip.split('.')[1]}")


def get(address, target, source="11.200.0.1"):
    """As a viewer would ask. The status and the body, or 0 and the error."""
    connection = http.client.HTTPConnection(address, timeout=5, source_address=(source, 0))
    try:
        connection.request("GET", target)
        reply = connection.getresponse()
        return reply.status, reply.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error).encode()
    finally:
        connection.close()


def clip(name="clip.ts", seconds=170, kbit=250):
    if not os.path.exists(path(name)):
        sh(
            f"ffmpeg -v error -f lavfi -i testsrc2=size=160x90:rate=25 -f lavfi -i sine -t {seconds} -g 25"
            f" -c:v libx264 -preset ultrafast -b:v {kbit}k -c:a aac -b:a 32k {name}"
        )
    return name


def encode(name, match, sides=("main", "standby"), seconds=None, protocol=0, file=None):
    """One ffmpeg, which sends the clip in real time to the match's addresses."""
    urls = [url for side in sides if (url := match["inputs"][protocol][side])]
    kind = ["flv", "mpegts"][protocol]
    outputs = "|".join(f"[f={kind}:onfail=ignore]{it}" for it in urls)
    length = ["-t", seconds] if seconds else []
    tags = "-tag:v 7 -tag:a 10 -bsf:a aac_adtstoasc".split() if kind == "flv" else []
    source = file or clip("clip.mp4" if kind == "flv" else "clip.ts")
    return spawn(
        name,
        ["ffmpeg", "-v", "error", "-re", "-i", source, *length, "-map", "0", "-c", "copy", *tags, "-f", "tee", outputs],
    )


def pictures_in(*folders):
    """How many pictures `export` finds in these recordings. There are 25 in a second."""
    output = f"export-{time.time_ns()}.ts"
    run("export", *folders, "--output", output)
    if not os.path.exists(path(output)):
        return 0
    count = sh(
        f"ffprobe -v error -select_streams v -count_packets -show_entries stream=nb_read_packets -of csv=p=0 {output}"
        f" || true"
    )
    os.remove(path(output))
    return int(count.split()[0].strip(",")) if count.split() else 0


def key_of(match):
    return match["audiences"]["stream"][:8]
