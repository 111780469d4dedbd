"""Liars inside an open broadcast. They are the lab's own attackers, so they always speak the current protocol."""

import contextlib
import select
import socket
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path

from . import attack, require, understood
from .browser import BINARY_FRAME, frames, open_websocket
from .tracker import ADMITTED, CONE, PEER_RESPONSE, Caller

# Every version of a tracker request has its token here, and every reply its kind here.
TOKEN, KIND = slice(4, 12), 1


def start_liar(target, behaviour, address, origin=None):
    link = target.link.replace("%s:%d" % target.origin, "%s:%d" % (origin or target.origin))
    flags = ["--listen", f"{address}:0", "--seconds", str(int(target.time_left()))]
    return subprocess.Popen([target.lab, "attack", behaviour, link, *flags])


def bytes_received():
    line = next(it for it in Path("/proc/net/dev").read_text().splitlines() if "line:" in it)
    return int(line.split(":")[1].split()[0])


def draw_from_the_origin(target, behaviour, addresses):
    before, seconds = bytes_received(), target.time_left()
    for liar in [start_liar(target, behaviour, address) for address in addresses]:
        liar.wait()
    kbps = (bytes_received() - before) * 8 / 1000 / seconds
    understood(kbps > 200, f"the origin sent them only {kbps:.0f} kbit/s, so none had a slot")
    return f"they drew {kbps:.0f} kbit/s from the origin"


@attack(paid=False, prefixes=5, viewers=40, uplinks_kbps=(1_500, 8_000))
def squatters(target):
    "Three liars in each of five prefixes claim strong uplinks, take the origin's slots and forward nothing."
    return draw_from_the_origin(target, "squat", target.addresses * 3)


@attack(paid=False, prefixes=4, viewers=20, uplinks_kbps=(1_500, 8_000))
def false_shortfalls(target):
    "Four prefixes in a small audience say that only the origin can feed them, so that it keeps a stream for each."
    return draw_from_the_origin(target, "lie_shortfall", target.addresses)


def count_newcomers(target, addresses, upload_kbps):
    """Has a real viewer join from each of `addresses`. Returns how many have played by the end."""
    outputs, viewers = [Path(target.data).with_name(f"newcomer-{it}.ts") for it in addresses], []
    for address, output in zip(addresses, outputs):
        flags = ["--listen", f"{address}:0", "--no-port-mapping", "--max-upload", f"{upload_kbps}kbit", "--output", output]
        watch = [target.program, "watch", target.link, *flags]
        viewers.append(subprocess.Popen(watch, stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    time.sleep(target.time_left())
    for viewer in viewers:
        viewer.terminate()
    return sum(it.exists() and it.stat().st_size > 0 for it in outputs)


@attack(paid=False, prefixes=13, relay_kbps=100_000, viewers=12, uplinks_kbps=(400, 1_200))
def slandered_relay(target):
    "Three prefixes report that the relay, which has most of the swarm's upload, sent them nothing. Then ten weak viewers ask to join."
    for caller in [Caller(target, it) for it in target.addresses[:3]]:
        report = caller.announcement(defaulter=target.relay, flags=CONE | ADMITTED)
        understood(any(caller.ask(report, PEER_RESPONSE) for _ in range(3)), "a report was not accepted")
    time.sleep(4)
    joined = count_newcomers(target, target.addresses[3:], 500)
    require(joined == 10, f"{joined} of 10 newcomers got in")
    return "all newcomers got in"


class Identities:
    """Gives each of a liar's first tokens a UDP port of its own, and each of the next a WebSocket."""

    EACH = 6

    def __init__(self, target, address):
        self.target, self.address, self.answers = target, address, Counter()
        self.front = socket.socket(type=socket.SOCK_DGRAM)
        self.front.bind(("127.0.0.1", 0))
        self.ports, self.websockets, self.liar = {}, {}, None
        threading.Thread(target=self.relay, daemon=True).start()

    def relay(self):
        while True:
            for ready in select.select([self.front, *self.ports.values()], [], [])[0]:
                datagram, sender = ready.recvfrom(2000)
                if ready is self.front:
                    self.liar = sender
                    self.forward(datagram)
                else:
                    self.reply("UDP", datagram)

    def forward(self, request):
        token = request[TOKEN]
        if token not in self.ports and len(self.ports) < self.EACH:
            self.ports[token] = socket.socket(type=socket.SOCK_DGRAM)
            self.ports[token].bind((self.address, 0))
        if token in self.ports:
            self.ports[token].sendto(request, self.target.origin)
            return
        if token not in self.websockets and len(self.websockets) < self.EACH:
            self.websockets[token] = socket.create_connection(self.target.origin, source_address=(self.address, 0))
            self.websockets[token].sendall(open_websocket())
            threading.Thread(target=self.listen, args=(self.websockets[token].makefile("rb"),), daemon=True).start()
        elif token in self.websockets:
            with contextlib.suppress(OSError):
                self.websockets[token].sendall(frames([request]))

    def listen(self, stream):
        with contextlib.suppress(OSError):
            while stream.readline().strip():
                pass
            while len(head := stream.read(2)) == 2:
                payload = stream.read(head[1] if head[1] < 126 else int.from_bytes(stream.read(2), "big"))
                if head.startswith(BINARY_FRAME):
                    self.reply("WebSocket", payload)

    def reply(self, transport, datagram):
        self.answers[transport] += datagram[KIND] == PEER_RESPONSE
        self.front.sendto(datagram, self.liar)


@attack(paid=False, prefixes=13, viewers=60, uplinks_kbps=(900, 8_300))
def false_demand(target):
    "Three prefixes starve under twelve identities each, by UDP and WebSocket. Then ten weak viewers ask to join a tight swarm."
    liars = [Identities(target, address) for address in target.addresses[:3]]
    processes = [start_liar(target, "lie_capacity", "127.0.0.1", it.front.getsockname()) for it in liars]
    time.sleep(8)
    joined = count_newcomers(target, target.addresses[3:], 2_000)
    for process in processes:
        process.terminate()
    answers = sum((it.answers for it in liars), Counter())
    understood(min(answers["UDP"], answers["WebSocket"]) > 100, f"the tracker accepted only {dict(answers)}")
    require(joined == 10, f"{joined} of 10 newcomers got in")
    return f"the tracker accepted {answers['UDP']} lies by UDP and {answers['WebSocket']} by WebSocket; all newcomers got in"
