"""What a browser says to the origin, and an honest one that keeps joining during an attack."""

import http.client
import os
import socket
import struct
import subprocess
import time

PAGE_BYTES = {"index.html": 1_000, "swarmcast.js": 110_000, "swarmcast.wasm": 150_000}
UPGRADE = b"GET /signal HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Key: x\r\n\r\n"
BINARY_FRAME = b"\x82"
# The page alone takes 1.2 s at 15% of the cap, and a lost SYN or STUN request costs a second.
MAX_JOIN_S = 4


def write_page(folder):
    """Files as long as the real ones are once compressed."""
    folder.mkdir()
    for name, length in PAGE_BYTES.items():
        (folder / name).write_bytes(os.urandom(length))


def stun_request(attributes=b""):
    return struct.pack(">HHI", 1, len(attributes), 0x2112A442) + os.urandom(12) + attributes


def answers_stun(address, request=None):
    with socket.socket(type=socket.SOCK_DGRAM) as udp:
        udp.settimeout(0.3)
        for _ in range(3):
            udp.sendto(request or stun_request(), address)
            try:
                return udp.recv(1500)[:2] == b"\1\1"
            except TimeoutError:
                pass
    return False


def first_request(target):
    """The first datagram that a real viewer sends to the origin, so its format cannot go stale."""
    with socket.socket(type=socket.SOCK_DGRAM) as udp:
        udp.bind(("127.0.0.1", 0))
        udp.settimeout(5)
        link = target.link.replace("%s:%d" % target.origin, "%s:%d" % udp.getsockname()).split("?")[0]
        watch = [target.program, "watch", link, "--no-port-mapping", "--output", "/dev/null"]
        with subprocess.Popen(watch, stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as viewer:
            try:
                return udp.recv(1500)
            finally:
                viewer.kill()


def frames(messages):
    """WebSocket frames from a client, masked with zeros."""
    length = lambda it: bytes([0x80 | len(it)]) if len(it) < 126 else b"\xfe" + struct.pack(">H", len(it))
    return b"".join(BINARY_FRAME + length(it) + bytes(4) + it for it in messages)


def open_websocket():
    """The upgrade, and a new tab's secret."""
    return UPGRADE + frames([os.urandom(16)])


def is_answered_by_websocket(target, request):
    with socket.create_connection(target.origin, timeout=MAX_JOIN_S) as tcp:
        tcp.sendall(open_websocket())
        if not tcp.recv(1500).startswith(b"HTTP/1.1 101"):
            return False
        tcp.settimeout(0.3)
        for _ in range(3):
            tcp.sendall(frames([request]))
            try:
                return tcp.recv(1500).startswith(BINARY_FRAME)
            except TimeoutError:
                pass
    return False


def join(target, request):
    """Does what a browser must before it can connect to peers. Returns whether all was answered."""
    connection = http.client.HTTPConnection(*target.origin, timeout=MAX_JOIN_S)
    try:
        for name in PAGE_BYTES:
            connection.request("GET", f"/{name}")
            if not connection.getresponse().read():
                return False
        return is_answered_by_websocket(target, request) and answers_stun(target.origin)
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()


def keep_joining(target):
    """Returns whether every join was prompt, and the evidence."""
    request, waits = first_request(target), []
    time.sleep(2)
    while target.time_left() > MAX_JOIN_S:
        began = time.time()
        waits.append(time.time() - began if join(target, request) else float("inf"))
        time.sleep(2)
    waits.sort()
    evidence = f"{len(waits)} browsers were served in {waits[len(waits) // 2]:.1f} s, and the slowest in {waits[-1]:.1f} s"
    return waits[-1] <= MAX_JOIN_S, evidence
