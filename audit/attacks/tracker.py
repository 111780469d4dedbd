"""Requests to a tracker, written from docs/spec/messages.md."""

import os
import re
import socket
import struct
import time
from collections import namedtuple

from .browser import BINARY_FRAME, UPGRADE, frames

UNCONNECTED = b"\4"
PEER_REQUEST, ANNOUNCE, COOKIE, PEER_RESPONSE, EDGE_REQUEST, EDGE_RESPONSE = 2, 3, 4, 5, 12, 13
DENIED, WITH_CREDENTIAL, SEALED_REQUEST = 18, 19, 21
# A header's flags.
CONE, SYMMETRIC, BLOCKED, IPV6, NAT_UNTESTED, ADMITTED, FED_BY_ORIGIN = 0x40, 0x80, 0xC0, 0x20, 0x10, 0x08, 0x02
REPAIR, NO_PATH = 0, 1
DEFAULTER_TAG, RENDITION_TAG = 10, 16
GRANTED = 0

Grant = namedtuple("Grant", "rate burst duration_s span key count nonce seq permit")


def newest_object(grant):
    return grant.seq // ((4 + 2 * (grant.span % 2)) << grant.span // 2)


def object_path(grant, number):
    return f"/edge/{grant.count}-{grant.nonce:016x}/0/{grant.span * 10**9 + number}-{grant.key:016x}.bin"


def address_field(address):
    return b"\4" + socket.inet_aton(address[0]) + struct.pack(">H", address[1])


class Caller:
    """One UDP port, which has proved its address."""

    def __init__(self, target, address=None):
        self.udp, self.token, self.cookie = socket.socket(type=socket.SOCK_DGRAM), os.urandom(8), bytes(8)
        self.udp.bind((address or target.source, 0))
        self.udp.connect(target.origin)
        self.udp.settimeout(0.3)
        for _ in range(10):
            if reply := self.ask(self.request(PEER_REQUEST, b"\0"), COOKIE):
                self.cookie = reply[:8]
                return

    def request(self, kind, body, flags=CONE, lanes=0, played=0, rendition=0):
        header = struct.pack(">BB8s8sBHHHBHBBH", 3, 3, self.token, self.cookie, 1, 60, played, 0, 0, 0, flags, 0x80, lanes)
        return UNCONNECTED + bytes([kind]) + header + body + bytes([RENDITION_TAG, 1, rendition])

    def ask(self, request, kind):
        """What follows the token in a reply of this `kind`, or None."""
        self.udp.send(request)
        try:
            while (reply := self.udp.recv(1500))[1] != kind:
                pass
            return reply[10:]
        except TimeoutError:
            return None

    def key_of(self, parent):
        """Asks for parents until the tracker names this one, whose key follows its address."""
        for _ in range(20):
            reply = self.ask(self.request(PEER_REQUEST, b"\x0c", flags=CONE | ADMITTED), PEER_RESPONSE) or b""
            if key := reply.partition(address_field(parent))[2][:32]:
                return key
            time.sleep(0.2)
        raise RuntimeError(f"the tracker never named {parent}")

    def announcement(self, defaulter=None, **claims):
        accusation = bytes([DEFAULTER_TAG, 15]) + address_field(defaulter) + self.key_of(defaulter)[:8] if defaulter else b""
        return self.request(ANNOUNCE, bytes(32 + 2) + accusation, **claims)

    def lease_request(self, holder, purpose, whole_stream=True, drawn=0, rendition=0):
        wish = b"\0" if purpose is None else bytes([0x80 * whole_stream | 0x20, purpose])
        body = struct.pack(">IB", holder, 0) + drawn.to_bytes(6, "big") + wish
        return self.request(EDGE_REQUEST, body, rendition=rendition)

    def lease(self, *terms, **more):
        """Asks for a lease on the edge or, with no `purpose`, gives one back. Returns the grant, if it gets one.

        After a refusal, `retry_after_s` is how long it was told to wait. It is None if there was no answer.
        """
        reply = self.ask(self.lease_request(*terms, **more), EDGE_RESPONSE)
        self.retry_after_s = reply and int.from_bytes(reply[:2], "big") / 1000
        if reply and reply[2] == GRANTED:
            rate, burst, duration_us, span, key, count, nonce, seq = struct.unpack_from(">4xIIIB4xQ8x5sQI", reply)
            permit = re.search(rb"\x0f\x20([\w-]{32})", reply)
            return Grant(rate, burst, duration_us / 1e6, span, key, int.from_bytes(count, "big") >> 3, nonce, seq, permit and permit[1])


class WebSocketCaller(Caller):
    """One browser's WebSocket to `server`. TCP has proved its address, so it needs no cookie."""

    def __init__(self, server, address, headers=""):
        self.token, self.cookie = os.urandom(8), bytes(8)
        self.tcp = socket.create_connection(server, timeout=5, source_address=(address, 0))
        self.tcp.sendall(UPGRADE[:-2] + headers.encode() + b"\r\n")
        if not self.tcp.recv(1500).startswith(b"HTTP/1.1 101"):
            raise ConnectionError("the WebSocket was refused")
        self.tcp.sendall(frames([os.urandom(16)]))
        self.tcp.settimeout(0.3)

    def ask(self, request, kind):
        try:
            self.tcp.sendall(frames([request]))
            frame = self.tcp.recv(1500)
        except OSError:
            return None
        payload = frame[4:] if frame[1:2] == bytes([126]) else frame[2:]
        return payload[10:] if frame.startswith(BINARY_FRAME) and payload[1] == kind else None
