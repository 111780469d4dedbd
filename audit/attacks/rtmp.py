"""Strangers on the port by which the encoder publishes."""

import collections
import contextlib
import random
import socket
import struct
import time
from pathlib import Path

from . import attack, require, understood

RTMP_PORT = 1935
HELLO = b"\3" + bytes(1536)
# The trial replaces the encoder's connection this far into the attack, and times its return.
RECONNECT = dict(reconnect_s=8)


def text(value):
    return b"\2" + struct.pack(">H", len(value)) + value


def command(*values):
    body = b"".join(values)
    return b"\3\0\0\0" + len(body).to_bytes(3, "big") + b"\x14\0\0\0\0" + body


NUMBER, NULL = bytes(9), b"\5"
CONNECT = command(text(b"connect"), NUMBER, b"\3\0\3app", text(b"live"), b"\0\0\x09")
WRONG_KEY = CONNECT + command(text(b"createStream"), NUMBER, NULL) + command(text(b"publish"), NUMBER, NULL, text(b"guess"))


def converse(target, messages):
    """Shakes hands, sends `messages`, and returns all the replies. `None` if there was no handshake."""
    replies = None
    try:
        with socket.create_connection((target.origin[0], RTMP_PORT), 2) as tcp, tcp.makefile("rb") as reader:
            tcp.sendall(HELLO)
            if len(handshake := reader.read(3073)) == 3073:
                replies = b""
                tcp.sendall(handshake[1:1537] + messages)
                tcp.shutdown(socket.SHUT_WR)
                while more := reader.read1():  # It ends with a reset.
                    replies += more
    except OSError:
        pass
    return replies


def check_that_it_speaks_rtmp(target):
    understood(b"NetStream.Publish.BadName" in (converse(target, WRONG_KEY) or b""), "a wrong key is not refused by name")


@attack(**RECONNECT)
def rtmp_mangled(target):
    "Commands that are cut short, nested deeply or mangled at random."
    check_that_it_speaks_rtmp(target)
    rng, count = random.Random(1), 0
    cases = [command(text(b"publish")), CONNECT + command(), b"\2\0\0\0\0\0\4\1\0\0\0\0\0\0\x7f\xff" + command(b"\3\0\1k" * 8000)]
    while target.time_left() > 2 and count < 5000:
        mangled = bytearray(WRONG_KEY)
        for _ in range(rng.randint(1, 4)):
            mangled[rng.randrange(len(mangled))] = rng.choice([0, 1, 128, 255, rng.randrange(256)])
        count += converse(target, cases.pop() if cases else bytes(mangled)) is not None
    understood(count >= 50, f"only {count} got past the handshake")
    require("panicked" not in (Path(target.data).parent / "said").read_text(), "a thread of the origin panicked")
    return f"{count} conversations"


def flood(target, rate, opening):
    check_that_it_speaks_rtmp(target)
    held, began, count = collections.deque(), time.time(), int(rate * (target.time_left() - 1))
    for number in range(count):
        if not target.time_left():
            return f"{number} connections"
        time.sleep(max(0, began + number / rate - time.time()))
        held.append(tcp := socket.socket())
        tcp.setblocking(False)
        tcp.connect_ex((target.origin[0], RTMP_PORT))
        try:
            held[-min(len(held), 3)].send(opening)
        except OSError:
            pass
        if len(held) > 200:
            held.popleft().close()
    return f"{count} connections"


@attack(**RECONNECT)
def rtmp_silent_flood(target):
    "3,000 connections a second that say nothing, while the encoder reconnects."
    return flood(target, 3000, b"")


@attack(**RECONNECT)
def rtmp_handshake_flood(target):
    "1,000 connections a second that each ask for a 3 kB handshake, while the encoder reconnects."
    return flood(target, 1000, HELLO)


def repeated_segment(raw, tcp):
    """A segment that repeats the last byte of the handshake, made from the SYN-ACK that `raw` has seen."""
    (source, source_port), (destination, _) = tcp.getsockname(), tcp.getpeername()
    while True:
        _, to, seq, ack, _, flags = struct.unpack_from(">HHIIBB", raw.recv(100), 20)
        if to == source_port and flags == 0x12:
            break
    segment = struct.pack(">HHIIBBHHH", source_port, RTMP_PORT, (ack - 2) % 2**32, (seq + 1) % 2**32, 0x50, 0x10, 500, 0, 0) + bytes(2)
    summed = socket.inet_aton(source) + socket.inet_aton(destination) + struct.pack(">HH", 6, len(segment)) + segment
    checksum = -sum(struct.unpack(f">{len(summed) // 2}H", summed)) % 0xFFFF
    return segment[:16] + struct.pack(">H", checksum) + segment[18:]


@attack(**RECONNECT)
def rtmp_repeated_segments(target):
    "30,000 old segments a second, each of which the kernel acknowledges, on a new connection whenever it can get one."
    check_that_it_speaks_rtmp(target)
    count = connections = replies = 0
    while target.time_left() > 1:
        with socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_TCP) as raw, socket.socket() as tcp:
            raw.settimeout(0.05), tcp.settimeout(0.05)
            try:
                tcp.connect((target.origin[0], RTMP_PORT))
                segment = repeated_segment(raw, tcp)
                # A reply shows that the origin holds the connection. Half-open ones are the kernel's.
                tcp.settimeout(1), tcp.sendall(HELLO), tcp.recv(1)
                connections += 1
            except OSError:
                continue
            began, sent = time.time(), 0
            while (elapsed := time.time() - began) < 0.5:
                for _ in range(min(200, int(elapsed * 30_000) - sent)):
                    sent += bool(raw.sendto(segment, (target.origin[0], 0)))
                time.sleep(0.0005)
            count += sent
            with contextlib.suppress(TimeoutError):
                while True:
                    replies += raw.recv(100)[33] == 0x10
    understood(replies > 10, f"only {replies} were acknowledged")
    return f"{count} segments on {connections} connections"
