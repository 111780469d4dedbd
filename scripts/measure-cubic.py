#!/usr/bin/env python3
"""Measures Linux's CUBIC beside a constant-rate flow, to check the lab's model of it.

    unshare -rn measure-cubic.py LINK_KBPS BUFFER_MS FLOW_KBPS [SECONDS]

It builds three network namespaces: a sender, a router 20 ms away, and a receiver behind a token
bucket with a drop-tail queue. It prints TCP's share of the link, and the other flow's loss and
mean queuing delay in milliseconds. The lab's tests hold the model to these figures.
"""
import collections
import ctypes
import fcntl
import os
import random
import select
import socket
import struct
import subprocess
import sys
import threading
import time

CLONE_NEWNET, TUNSETIFF, TUN_WITHOUT_HEADER = 0x40000000, 0x400454CA, 0x1001
ONE_WAY_S = 0.020
RECEIVER = ("10.0.1.2", 5000)
SEGMENT_IP_BYTES, SEGMENT_PAYLOAD, ETHERNET_HEADER = 1500, 1448, 14
DATAGRAM_IP_BYTES, UDP_OVERHEAD = 1250, 28
LEAST_BUFFER_BYTES = 4 * 1280
libc = ctypes.CDLL(None, use_errno=True)


def check(result):
    if result:
        raise OSError(ctypes.get_errno(), "cannot change namespace; run under `unshare -rn`")


def new_namespace():
    check(libc.unshare(CLONE_NEWNET))
    return os.open("/proc/self/ns/net", os.O_RDONLY)


def run(*commands):
    for command in commands:
        subprocess.run(command.split(), check=True)


def tunnel(address, peer):
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"far", TUN_WITHOUT_HEADER))
    run(f"ip address add {address} peer {peer} dev far", "ip link set far txqueuelen 10000 up")
    return device


def build(link_kbps, buffer_ms):
    """Ends in the sender's namespace. Returns the receiver's sockets and the tunnel's two ends."""
    receiver = new_namespace()
    listener, sink = socket.create_server(("", RECEIVER[1])), socket.socket(type=socket.SOCK_DGRAM)
    sink.bind(("", RECEIVER[1]))
    new_namespace()
    with open("/proc/sys/net/ipv4/ip_forward", "w") as forwarding:
        forwarding.write("1")
    router_end = tunnel("10.0.0.2", "10.0.0.1")
    # The token bucket counts Ethernet headers, and the lab does not.
    framing = 1 + ETHERNET_HEADER / SEGMENT_IP_BYTES
    limit = max(link_kbps * buffer_ms / 8, LEAST_BUFFER_BYTES) * framing
    run(
        f"ip link add line type veth peer name home netns /proc/{os.getpid()}/fd/{receiver}",
        "ip address add 10.0.1.1/24 dev line",
        "ip link set line up",
        f"tc qdisc add dev line root tbf rate {link_kbps * framing}kbit burst 3100 limit {limit:.0f}",
    )
    check(libc.setns(receiver, CLONE_NEWNET))
    run("ip address add 10.0.1.2/24 dev home", "ip link set home up", "ip route add default via 10.0.1.1")
    new_namespace()
    sender_end = tunnel("10.0.0.1", "10.0.0.2")
    run("ip route add default dev far")
    return listener, sink, sender_end, router_end


def delay(source, destination):
    held = collections.deque()
    while True:
        timeout = max(0, held[0][0] - time.monotonic()) if held else None
        if select.select([source], [], [], timeout)[0]:
            packet = os.read(source, 2048)
            held.append((time.monotonic() + ONE_WAY_S, packet))
        while held and held[0][0] <= time.monotonic():
            os.write(destination, held.popleft()[1])


def transfer():
    connection = socket.socket()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    connection.connect(RECEIVER)
    while True:
        connection.sendall(bytes(1 << 16))


def measure(link_kbps, buffer_ms, flow_kbps, seconds=30):
    listener, sink, *ends = build(link_kbps, buffer_ms)
    received, delays = [], []

    def download():
        connection = listener.accept()[0]
        while True:
            received.append(len(connection.recv(1 << 20)))

    def listen():
        while True:
            (sent,) = struct.unpack_from("d", sink.recv(2048))
            delays.append(time.monotonic() - sent)

    for work, *args in [(delay, *ends), (delay, *reversed(ends)), (download,), (listen,), (transfer,)]:
        threading.Thread(target=work, args=args, daemon=True).start()
    source, start = socket.socket(type=socket.SOCK_DGRAM), time.monotonic()
    gap = DATAGRAM_IP_BYTES * 8 / (flow_kbps * 1000)
    count = round(seconds / gap)
    for nth in range(count):
        # At a random moment of each interval, so that it does not lock into step with TCP.
        time.sleep(max(0, start + (nth + random.random()) * gap - time.monotonic()))
        datagram = struct.pack("d", time.monotonic()).ljust(DATAGRAM_IP_BYTES - UDP_OVERHEAD)
        source.sendto(datagram, RECEIVER)
    share = sum(received) / SEGMENT_PAYLOAD * SEGMENT_IP_BYTES / (link_kbps * 125 * seconds)
    time.sleep(buffer_ms / 1000 + 0.2)
    return share, 1 - len(delays) / count, (sum(delays) / len(delays) - ONE_WAY_S) * 1000


if __name__ == "__main__":
    if len(sys.argv) not in (4, 5):
        sys.exit(__doc__)
    print("share {:.3f}  loss {:.4f}  wait_ms {:.1f}".format(*measure(*map(int, sys.argv[1:]))))
