"""Strangers on the SRT port by which the encoder publishes."""

import contextlib
import os
import socket
import struct
import subprocess
import time

from actors import film

from . import attack, require, understood

SRT_PORT = 9000
INDUCTION, CONCLUSION, NO_PASSPHRASE, WRONG_PASSPHRASE = 1, -1, 1011, 1010
OPTIONS = struct.pack(">HHIII", 1, 3, 0x010501, 0xBF, 120 << 16 | 120)
KEYS = struct.pack(">HH", 3, 14) + bytes([0x12, 0x20, 0x29, 1, 0, 0, 0, 0, 2, 0, 2, 0, 0, 0, 4, 4]) + os.urandom(40)
MARK = b"A STRANGER!"
# The trial replaces the encoder's connection this far into the attack, and times its return.
RECONNECT = dict(reconnect_s=8, encoder="srt")


def handshake(version, flags, kind, own_id, cookie=0, extensions=b""):
    header = struct.pack(">4I", 1 << 31, 0, 0, 0)
    return header + struct.pack(">5IiII16x", version, flags, 1, 1500, 8192, kind, own_id, cookie) + extensions


class Caller:
    def __init__(self, target, port=SRT_PORT):
        self.udp, self.id = socket.socket(type=socket.SOCK_DGRAM), int.from_bytes(os.urandom(3), "big") + 1
        self.udp.connect((target.origin[0], port))
        self.udp.settimeout(0.25)
        reply = self.ask(handshake(4, 2, INDUCTION, self.id))
        understood(reply and reply[0] == INDUCTION, "an induction was not answered")
        self.cookie = reply[2]

    def ask(self, packet):
        """The reply's type of handshake, socket id and cookie."""
        for _ in range(8):
            self.udp.send(packet)
            try:
                return struct.unpack_from(">iII", self.udp.recv(1500), 36)
            except TimeoutError:
                pass

    def conclusion(self, version, flags, extensions):
        return handshake(version, flags, CONCLUSION, self.id, self.cookie, extensions)


@attack(**RECONNECT)
def srt_without_the_passphrase(target):
    "Each handshake that proves nothing, and then video of the stranger's own, whatever the answer was."
    fake = film(2).replace(b"x264 - core", MARK)  # The encoder's note of its version.
    understood(MARK in fake, "the stranger's video is not marked")
    attempts = {
        "no keys": (5, 1, OPTIONS),
        "made-up keys": (5, 3, OPTIONS + KEYS),
        "keys that are announced and not sent": (5, 3, OPTIONS),
        "version 4": (4, 2, b""),
    }
    answers = {}
    for name, attempt in attempts.items():
        caller = Caller(target)
        answers[name], peer_id, _ = caller.ask(caller.conclusion(*attempt)) or (None, 0, 0)
        for number, at in enumerate(range(0, len(fake), 1316)):
            caller.udp.send(struct.pack(">4I", 1 + number, 0xC0000001 + number, number * 5000, peer_id) + fake[at : at + 1316])
            time.sleep(0.005)
    refusals = answers["no keys"], answers["made-up keys"]
    understood(refusals == (NO_PASSPHRASE, WRONG_PASSPHRASE), f"the refusals do not name the passphrase: {answers}")
    require(CONCLUSION not in answers.values(), f"a stranger was let in: {answers}")
    recording = subprocess.run([target.program, "export", target.data], capture_output=True).stdout
    understood(recording, "nothing has been recorded")
    require(MARK not in recording, "the stranger's video was signed")
    return f"answered with {list(answers.values())}"


@attack(**RECONNECT)
def srt_handshake_flood(target):
    "30,000 handshakes a second, a tenth of them with made-up keys, while the encoder reconnects."
    caller, began, count = Caller(target), time.time(), 0
    guess = caller.conclusion(5, 3, OPTIONS + KEYS)
    understood((caller.ask(guess) or [None])[0] == WRONG_PASSPHRASE, "made-up keys are not checked")
    packets = [guess] + [handshake(4, 2, INDUCTION, caller.id)] * 9
    while target.time_left() > 1:
        for _ in range(min(200, int((time.time() - began) * 30_000) - count)):
            with contextlib.suppress(ConnectionRefusedError):  # The trial notices an origin that has gone.
                caller.udp.send(packets[count % len(packets)])
            count += 1
        time.sleep(0.0005)
    return f"{count} handshakes"
