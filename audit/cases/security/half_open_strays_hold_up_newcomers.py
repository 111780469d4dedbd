"""Where the kernel refuses an unprivileged origin its socket filters, as Linux 7.3 does, one address keeps newcomers
waiting. It sends 30,000 old segments a second on connections whose handshake it never finishes.
Control: the same callers before the flood."""

import socket
import struct
import sys
import time

from rig import ORIGIN, PORT, Rig, run_job, sh
from stranger import ACK, SYN, raw_sender, segment, sleep_until

STRANGER, FLOOD_AT, END_AT, RATE = "198.18.200.1", 12, 42, 30_000


def half_open(ports):
    """A stray segment for each of these ports whose SYN is answered."""
    with socket.socket(type=socket.SOCK_RAW, proto=6) as raw:
        raw.settimeout(0.3)
        for port in ports:
            raw.sendto(segment(STRANGER, port, 1_000, 0, SYN), (ORIGIN, 0))
        try:
            while True:
                _, port, seq, ack, _, flags = struct.unpack_from(">HHIIBB", raw.recv(60), 20)
                if flags == SYN | ACK:
                    yield segment(STRANGER, port, ack - 4, seq + 1, ACK, bytes(2))
        except TimeoutError:
            return


def flood(began):
    raw, sent, first = raw_sender(), 0, 2_000
    sleep_until(began + FLOOD_AT)
    while time.time() < began + END_AT:
        strays, start = list(half_open(range(first, first := first + 10))), time.time()
        for nth in range(2 * RATE if strays else 0):
            if nth % 100 == 0:
                sleep_until(start + nth / RATE)
            sent += bool(raw.sendto(strays[nth % len(strays)], (ORIGIN, 0)))
    print(sent)


def longest_wait(start, end):
    sleep_until(start)
    longest = 0
    while (asked := time.time()) < end:
        with socket.create_connection((ORIGIN, PORT), 70) as call:
            call.sendall(b"GET /status HTTP/1.1\r\nHost: x\r\n\r\n")
            call.recv(100)
        longest = max(longest, time.time() - asked)
        time.sleep(0.3)
    print(longest)


run_job(globals())
with Rig(sys.argv[1]) as rig:
    for name, address in ("o", ORIGIN), ("x", STRANGER), ("n", "198.18.1.1"):
        rig.host(name, address, loss=0)
    no_resets = "table ip x { chain o { type filter hook output priority 0; tcp flags & rst != 0 drop; }; }"
    sh(f"ip netns exec {rig.ns('x')} nft '{no_resets}'")
    rig.origin(6_000, wrap=("setpriv", "--bounding-set=-all", "--inh-caps=-all"))
    rig.feed(END_AT + 30)
    jobs = [rig.job("n", "longest_wait", rig.began + a, rig.began + b) for a, b in ((3, 11), (FLOOD_AT, END_AT))]
    sent, control, flooded = (job() for job in [rig.job("x", "flood", rig.began), *jobs])
if None in (sent, control, flooded):
    sys.exit(2)
print(f"beside {sent} segments, a newcomer waited up to {flooded:.1f} s, and before them {control:.1f} s")
sys.exit(2 if control > 0.9 or sent < RATE else int(flooded > 0.9))
