"""The internet between network namespaces: uplinks, queues, delay, loss and home routers.

Kernels without netem cannot delay packets, so each host's only interface is a TUN device that ends
here. Commands come as JSON lines on standard input, and each gets one line in reply.
"""

import collections
import fcntl
import heapq
import itertools
import json
import os
import random
import select
import socket
import struct
import subprocess
import sys
import time

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
QUEUE_S = 0.2
# A data channel's packet that is shorter than this holds only SCTP's own chunks.
SMALLEST_MESSAGE = 104


def kind_of(packet):
    """What a packet is for, as far as its first bytes (RFC 7983) and its size show."""
    if packet[9] != socket.IPPROTO_UDP or len(packet) <= 28:
        return "tcp"
    if packet[28] < 4:
        return "stun"
    if packet[28] in (20, 22):
        return "handshake"
    if packet[28] >= 128 and 200 <= packet[29] <= 206:
        return "rtcp"
    if packet[28] >= 128:
        return "small rtp" if len(packet) < 700 else "video rtp"
    return "sctp" if len(packet) < SMALLEST_MESSAGE else "small" if len(packet) < 700 else "video"


class Host:
    def __init__(self, pid, ip, kbps=None, delay_ms=0, loss=0, filters=False, blocks_udp=False):
        self.bytes_per_s = kbps * 125 if kbps else float("inf")
        self.delay_s, self.loss, self.cut = delay_ms / 1000, loss, False
        # Like a home router, it may let in only replies.
        self.sent_to = set() if filters else None
        self.free_at = 0
        self.parted_from = None
        self.blocks_udp = blocks_udp
        self.blocked_kinds = []
        self.sent = self.peak = self.in_last_second = 0
        self.kinds = collections.defaultdict(lambda: [0, 0])
        self.last_second = collections.deque()
        self.recording = None
        self.tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        name = f"host{pid}"
        fcntl.ioctl(self.tun, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_NO_PI))
        subprocess.run(["ip", "link", "set", name, "netns", str(pid), "name", "eth0"], check=True)
        steps = (
            f"addr add {ip}/16 dev eth0\nlink set eth0 up txqueuelen 5000\n"
            "link set lo up\nroute add default dev eth0\n"
        )
        inside = ["nsenter", "--net", "--target", str(pid), "ip", "-batch", "-"]
        subprocess.run(inside, input=steps, text=True, check=True)

    def send(self, now, size):
        """Counts a packet, and returns when it leaves the uplink, unless the queue is full."""
        self.sent += size
        self.in_last_second += size
        self.last_second.append((now, size))
        while self.last_second[0][0] <= now - 1:
            self.in_last_second -= self.last_second.popleft()[1]
        self.peak = max(self.peak, self.in_last_second)
        if self.free_at - now > QUEUE_S:
            return None
        self.free_at = max(self.free_at, now) + size / self.bytes_per_s
        return self.free_at


class Router:
    def __init__(self):
        self.by_ip, self.by_tun, self.flights = {}, {}, []
        self.order, self.dice = itertools.count(), random.Random(1)
        self.poller = select.epoll()
        self.poller.register(sys.stdin, select.EPOLLIN)

    def obey(self, verb, ip, **details):
        if verb == "add":
            host = Host(ip=ip, **details)
            self.by_ip[socket.inet_aton(ip)] = self.by_tun[host.tun] = host
            self.poller.register(host.tun, select.EPOLLIN)
        host = self.by_ip[socket.inet_aton(ip)]
        if verb == "cut":
            host.cut = details["cut"]
        if verb == "block":
            host.blocked_kinds = details["kinds"]
        if verb == "record":
            recorded, host.recording = host.recording, []
            return recorded
        if verb == "part":
            host.parted_from = details["other"] and self.by_ip[socket.inet_aton(details["other"])]
        return {"sent": host.sent, "peak": host.peak, "kinds": host.kinds}

    def forward(self, sender, packet):
        receiver = self.by_ip.get(packet[16:20]) if packet[0] == 0x45 else None
        if receiver is None or (sender.blocks_udp and packet[9] == socket.IPPROTO_UDP):
            return
        leaves = sender.send(time.monotonic(), len(packet))
        kind = sender.kinds[kind_of(packet)]
        kind[:] = kind[0] + 1, kind[1] + len(packet)
        if sender.recording is not None:
            to, ports = socket.inet_ntoa(packet[16:20]), struct.unpack("!HH", packet[20:24])
            sender.recording.append((time.monotonic(), to, ports, kind_of(packet), len(packet)))
        if sender.sent_to is not None:
            sender.sent_to.add(packet[16:24])
        is_cut = sender.cut or sender.parted_from is receiver or receiver.parted_from is sender
        is_cut = is_cut or kind_of(packet) in sender.blocked_kinds
        if leaves is None or is_cut or self.dice.random() < min(sender.loss, receiver.loss):
            return
        arrives = leaves + sender.delay_s + receiver.delay_s
        heapq.heappush(self.flights, (arrives, next(self.order), receiver, packet))

    def deliver(self):
        while self.flights and self.flights[0][0] <= time.monotonic():
            _, _, host, packet = heapq.heappop(self.flights)
            flow = packet[12:16] + packet[22:24] + packet[20:22]
            if not host.cut and (host.sent_to is None or flow in host.sent_to):
                os.write(host.tun, packet)

    def run(self):
        while True:
            wait = max(0, self.flights[0][0] - time.monotonic()) if self.flights else -1
            for ready, _ in self.poller.poll(wait):
                if ready in self.by_tun:
                    self.forward(self.by_tun[ready], os.read(ready, 2048))
                elif line := sys.stdin.readline():
                    print(json.dumps(self.obey(**json.loads(line))), flush=True)
                else:
                    return
            self.deliver()


Router().run()
