"""A routed network of namespaces, with loss, slow uplinks and cuts. We run in its middle."""

import subprocess
import sys
import time
from pathlib import Path

LOSS_PERCENT = 5

# Only UDP is routed, so that no ICMP tells a node that its neighbour has crashed.
RULES = f"""
table ip audit {{
  set cut {{ type ipv4_addr; }}
  chain forward {{
    type filter hook forward priority 0;
    meta l4proto != udp drop
    ip saddr @cut drop
    ip daddr @cut drop
    counter
    numgen random mod 100 < {LOSS_PERCENT} counter drop
  }}
}}
"""


def run(*command, script=None):
    return subprocess.run(command, input=script, text=True, check=True, stdout=subprocess.PIPE).stdout


def start_routing():
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    run("nft", "-f", "-", script=RULES)


def measured_loss():
    words = run("nft", "list", "chain", "ip", "audit", "forward").split()
    routed, dropped = (int(words[i + 1]) for i, word in enumerate(words) if word == "packets")
    return dropped / routed


class Host:
    def __init__(self, number, uplink_kbps=None):
        self.port, self.address = f"port{number}", f"10.0.{number}.2"
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 600"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.enter = ["nsenter", "--target", str(holder.pid), "--net"]
        # One segment a packet, or loss and the tap would treat a batch of datagrams as one.
        run("ip", "-batch", "-", script=f"""
            link add name {self.port} type veth peer name line gso_max_segs 1 netns {holder.pid}
            address add 10.0.{number}.1/24 dev {self.port}
            link set {self.port} up""")
        run(*self.enter, "ip", "-batch", "-", script=f"""
            link set lo up
            address add {self.address}/24 dev line
            link set line up
            route add default via 10.0.{number}.1""")
        if uplink_kbps:
            shape = f"qdisc add dev line root tbf rate {uplink_kbps}kbit burst 3000 latency 200ms"
            run(*self.enter, "tc", *shape.split())

    def cut(self):
        run("nft", f"add element ip audit cut {{ {self.address} }}")

    def heal(self):
        run("nft", f"delete element ip audit cut {{ {self.address} }}")

    def tap(self, path):
        """Records what this host sends, before any of it is lost."""
        tap = subprocess.Popen([sys.executable, Path(__file__).with_name("tap.py"), self.port, path])
        while not path.exists():
            time.sleep(0.01)
        return tap
