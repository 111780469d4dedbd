"""Captures every packet on this host, and prints each protocol and remote address once.

tcpdump cannot run here: it insists on changing its user, which this user namespace forbids.
"""

import socket

ALL_PROTOCOLS = 3
IPV4, IPV6 = 0x0800, 0x86DD
NAMES = {6: "tcp", 17: "udp"}
DNS_PORT = (53).to_bytes(2, "big")

wire = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ALL_PROTOCOLS))
print("ready", flush=True)
seen = set()
while True:
    packet, (device, kind, direction, *_) = wire.recvfrom(64)
    if kind == IPV4:
        family, protocol, ends, ports = socket.AF_INET, packet[9], (packet[12:16], packet[16:20]), packet[20:24]
    elif kind == IPV6 and packet[6] in NAMES:
        family, protocol, ends, ports = socket.AF_INET6, packet[6], (packet[8:24], packet[24:40]), packet[40:44]
    else:
        continue
    is_outgoing = direction == socket.PACKET_OUTGOING
    is_dns = (ports[2:] if is_outgoing else ports[:2]) == DNS_PORT
    party = "dns" if is_dns else NAMES.get(protocol, protocol), socket.inet_ntop(family, ends[is_outgoing])
    if device != "lo" and party not in seen:
        seen.add(party)
        print(*party, flush=True)
