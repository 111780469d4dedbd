"""tap.py PORT FILE: records the kernel's time, the IP length and the kind of each arriving packet."""

import json
import signal
import socket
import struct
import sys

ETH_P_IP, SO_TIMESTAMPNS, SOL_PACKET, PACKET_STATISTICS = 0x800, 35, 263, 6


def main(port, path):
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, 0)
    tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 26)
    tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    tap.bind((port, ETH_P_IP))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    packets = []
    with open(path, "w") as file:
        try:
            while True:
                head, [(_, _, stamp)], _, _ = tap.recvmsg(29, 64)
                seconds, nanos = struct.unpack("ll", stamp)
                if head[9] != socket.IPPROTO_ICMP:
                    packets.append((seconds + nanos / 1e9, int.from_bytes(head[2:4], "big"), head[-1]))
        except KeyboardInterrupt:
            _, missed = struct.unpack("II", tap.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))
            json.dump({"packets": sorted(packets), "missed": missed}, file)


if __name__ == "__main__":
    main(*sys.argv[1:])
