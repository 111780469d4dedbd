"""Strangers who open WebRTC channels as a browser would, and never use them to watch."""

import asyncio
import contextlib
import ctypes
import ctypes.util
import hmac
import os
import socket
import struct
from collections import Counter

from . import attack, require, understood
from .browser import UPGRADE, frames, stun_request
from .gateway import Load

SIGNAL = b"\x0f"
USERNAME, MESSAGE_INTEGRITY = 6, 8
DTLS_ALERT = 21
SCTP_HEADER = bytes(12)
SCTP_INIT = SCTP_HEADER + struct.pack(">BBHIIHHI", 1, 0, 20, 1, 1 << 20, 1, 1, 1)
# One whole message, whose first byte is that of a packet on a connection.
SCTP_DATA = SCTP_HEADER + struct.pack(">BBHI8x4s", 0, 7, 20, 1, b"\x09")
KEEPALIVE_S, PATIENCE_S = 1.5, 2
# From the table of bounds in docs/security.md.
MOST_UNUSED = 2_048
NO_MTU_QUERY, SET_MTU = 0x1000, 17


class Dtls:
    """OpenSSL's client, with no I/O. Python's `ssl` has no DTLS."""

    library = ctypes.CDLL(ctypes.util.find_library("ssl"))
    for name in "DTLS_client_method", "SSL_CTX_new", "SSL_new", "BIO_s_mem", "BIO_new":
        getattr(library, name).restype = type("Pointer", (ctypes.c_void_p,), {})
    context = library.SSL_CTX_new(library.DTLS_client_method())

    def __init__(self):
        library = self.library
        self.ssl, self.incoming, self.outgoing = library.SSL_new(self.context), *(library.BIO_new(library.BIO_s_mem()) for _ in "io")
        library.SSL_set_bio(self.ssl, self.incoming, self.outgoing)
        library.SSL_set_options(self.ssl, ctypes.c_uint64(NO_MTU_QUERY))
        library.SSL_ctrl(self.ssl, SET_MTU, ctypes.c_long(1200), None)

    def handshake(self, datagram=b""):
        """Returns whether it is done, and what to send."""
        self.library.BIO_write(self.incoming, datagram, len(datagram))
        return self.library.SSL_connect(self.ssl) == 1, self.take_output()

    def seal(self, message):
        self.library.SSL_write(self.ssl, message, len(message))
        return self.take_output()

    def take_output(self):
        buffer = ctypes.create_string_buffer(1500)
        length = self.library.BIO_read(self.outgoing, buffer, len(buffer))
        return buffer.raw[: max(0, length)]


def offer():
    text = b"\x08" + os.urandom(4).hex().encode()
    return SIGNAL + b"\0" + os.urandom(8) + bytes(32) + text * 2


def connectivity_check(answer):
    rest = answer[2 + 8 + 32 :]
    ufrag, rest = rest[1 : 1 + rest[0]], rest[1 + rest[0] :]
    username = struct.pack(">HH", USERNAME, len(ufrag) + 4) + ufrag + b":tab"
    signed = stun_request(username + bytes(24))[:-24]
    return signed + struct.pack(">HH", MESSAGE_INTEGRITY, 20) + hmac.digest(rest[1 : 1 + rest[0]], signed, "sha1")


async def open_channel(target, udp):
    """Offers by WebSocket, and then does ICE, DTLS and SCTP from `udp`. Returns the DTLS client."""
    loop, (reader, writer) = asyncio.get_running_loop(), await asyncio.open_connection(*target.origin, local_addr=(udp.getsockname()[0], 0))
    with contextlib.closing(writer):
        writer.write(UPGRADE)
        await reader.readuntil(b"\r\n\r\n")
        writer.write(frames([os.urandom(16), offer()]))
        length = (await reader.readexactly(2))[1]
        answer = await reader.readexactly(length if length < 126 else int.from_bytes(await reader.readexactly(2), "big"))
    udp.send(connectivity_check(answer))
    await loop.sock_recv(udp, 1500)
    dtls = Dtls()
    is_done, flight = dtls.handshake()
    while not is_done:
        if flight:
            udp.send(flight)
        is_done, flight = dtls.handshake(await loop.sock_recv(udp, 1500))
    udp.send(dtls.seal(SCTP_INIT))
    await loop.sock_recv(udp, 1500)
    return dtls


def has_been_closed(udp):
    with contextlib.suppress(BlockingIOError):
        while udp.recv(1500)[0] != DTLS_ALERT:
            pass
        return True
    return False


def channel_socket(target, source):
    udp = socket.socket(type=socket.SOCK_DGRAM)
    udp.setblocking(False)
    udp.bind((source, 0))
    udp.connect(target.origin)
    return udp


@attack(cap_kbps=100_000, prefixes=1)
def idle_channels(target):
    "One address with no ticket opens 200 channels a second to the origin, and keeps each alive. Another opens one, first of all."
    load, held = Load(target), Counter()

    async def hold(source):
        with channel_socket(target, source) as udp, contextlib.suppress(OSError, EOFError, asyncio.TimeoutError):
            dtls = await asyncio.wait_for(open_channel(target, udp), PATIENCE_S)
            load.seen["channels"] += 1
            held[source] += 1
            while not has_been_closed(udp):
                udp.send(dtls.seal(SCTP_DATA))
                await asyncio.sleep(KEEPALIVE_S)
            held[source] -= 1

    load.start(lambda: hold(target.addresses[0]))
    load.at_rate(200, lambda: target.time_left() > 2 * PATIENCE_S and load.start(lambda: hold(target.source)))
    evidence = f"{load.finish()} were opened, and {held[target.source]} were kept"
    understood(load.seen["channels"] > 1.2 * MOST_UNUSED, evidence)
    require(held[target.source] <= 1.1 * MOST_UNUSED, evidence)
    require(held[target.addresses[0]], "the other address lost its one channel")
    return evidence
