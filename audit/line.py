"""line.py DEVICE FILE SECONDS...: hands each packet back after the delay for where it is going."""

import fcntl
import json
import os
import select
import signal
import struct
import sys
import time
from collections import deque

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
# The third byte of the destination's address, which is that host's number.
HOST_AT = 18


def carry(device, delays, tally):
    queues = [deque() for _ in delays]
    while True:
        try:
            for _ in range(256):
                packet = os.read(device, 2048)
                region = packet[HOST_AT] % len(delays)
                queues[region].append((time.monotonic() + delays[region], packet))
        except BlockingIOError:
            pass
        now = time.monotonic()
        for queue in queues:
            while queue and queue[0][0] <= now:
                due, packet = queue.popleft()
                os.write(device, packet)
                tally["packets"] += 1
                tally["worst_lag"] = max(tally["worst_lag"], now - due)
        time.sleep(0.001) if any(queues) else select.select([device], [], [])


def main(name, path, *delays):
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), TUN_WITHOUT_HEADER))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    tally = {"packets": 0, "worst_lag": 0}
    with open(path, "w") as file:
        try:
            carry(device, list(map(float, delays)), tally)
        except KeyboardInterrupt:
            json.dump(tally, file)


if __name__ == "__main__":
    main(*sys.argv[1:])
