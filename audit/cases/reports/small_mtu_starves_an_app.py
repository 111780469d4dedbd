"""An app must play behind a tunnel with a small MTU, by the swarm or else by HTTP.

The last hop to each viewer is narrow. Its router sends ICMP as it should, and passes fragments.
Triggers: IPv6 at 1,280 bytes, which every IPv6 sender must fit, and IPv4 at 1,200. Controls: 1,500 and 1,280.
Those must play from the swarm. Two more routers silently drop whatever is too long, and there HTTP will do.
"""

import os
import subprocess as sp
import time

from _feeds import begin, clip, packets, sandbox, together

box = begin()
source = clip(box, "source.ts", 40, "-c:a aac -b:v 2M -minrate 2M -maxrate 2M -bufsize 1M -x264-params nal-hrd=cbr")


def sh(lines):
    sp.run(["sh", "-ec", lines], check=True)


def machine():
    holder = box.spawn("machine", ["unshare", "--net", "sleep", "170"])
    sandbox.wait_for(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10)
    there = f"nsenter --net --target {holder.pid}"
    sh(f"""{there} sysctl -qw net.ipv6.conf.default.accept_dad=0 net.ipv6.conf.all.forwarding=1 net.ipv4.ip_forward=1
        {there} ip link set lo up""")
    return holder.pid, there


def run(version, mtu, drops=False):
    name, (_, router) = f"ipv{version}-{mtu}-{drops}", machine()
    address, bits = ("2001:2:{}::{}".format, 64) if version == 6 else ("198.18.{}.{}".format, 24)

    def plug(nth, size):
        pid, there = machine()
        sh(f"""{router} ip link add name port{nth} mtu {size} type veth peer name eth0 mtu {size} netns {pid}
            {router} ip addr add {address(nth, 1)}/{bits} dev port{nth}; {router} ip link set port{nth} up
            {there} ip addr add {address(nth, 2)}/{bits} dev eth0; {there} ip link set eth0 up
            {there} ip route add default via {address(nth, 1)}""")
        return there.split()

    server, home = plug(1, 1500), plug(2, mtu)
    if drops:
        rule = f"meta l4proto udp udp length gt {mtu - (40 if version == 6 else 20)} drop"
        sh(f"""{router} nft 'add table inet t; add chain inet t c {{ type filter hook forward priority 0; }}'
            {router} nft add rule inet t c {rule}
            {" ".join(server)} ip link set eth0 gso_max_segs 1; {" ".join(home)} ip link set eth0 gso_max_segs 1""")
    host = f"[{address(1, 2)}]" if version == 6 else address(1, 2)
    origin, link = box.origin(name, "--listen", f"{host}:7350", "--cap", "100Mbit", "--input", source, wrap=server)
    box.watch(name + "-viewer", link, wrap=home)
    time.sleep(41)
    pictures = packets(box.path(name + "-viewer.ts"), "v")
    said = [it.split(": in ")[0] for it in box.said(name + "-viewer").splitlines() if ": in " in it]
    uses_http = "loses large UDP packets" in box.said(name + "-viewer")
    print(f"{name}: {pictures} of 1000 pictures, HTTP {uses_http}; it last said {said[-1:]}\n", end="")
    return 0 if uses_http and not drops else pictures


paths = (6, 1500), (4, 1280), (6, 1280), (4, 1200), (4, 1200, True), (4, 1000, True)
results = together(*[lambda it=it: run(*it) for it in paths])
if min(results[:2]) < 900:
    sandbox.failed("a control lost video")
# That leaves 16 s for a change to HTTP.
sandbox.verdict(min(results[2:4]) < 900 or min(results[4:]) < 600, "whether a small MTU starves an app")
