"""Strangers on the port by which the encoder publishes."""

import collections
import random
import socket
import struct
import time
from pathlib import Path

from . import attack, require, understood

RTMP_PORT = 1935
HELLO = b"\3" + bytes(1536)
# The trial replaces the encoder's connection this far into the attack, and times its return.
RECONNECT = dict(rtmp_reconnect_s=8)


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
                replies = reader.read()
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
