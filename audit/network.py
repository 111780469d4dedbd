"""A routed network of namespaces, with loss, distance, slow uplinks and cuts. We run in its middle."""

import re
import subprocess
import sys
import time
from pathlib import Path

LOSS_PERCENT = 5

# Only UDP is routed, so that no ICMP tells a node that its neighbour has crashed. A packet that
# comes back from a delay line has had its chance of being lost.
RULES = f"""
table ip audit {{
  set cut {{ type ipv4_addr; }}
  chain forward {{
    type filter hook forward priority 0;
    meta l4proto != udp drop
    ip saddr @cut drop
    ip daddr @cut drop
    iifname "far*" accept
    counter
    numgen random mod 100 < {LOSS_PERCENT} counter drop
  }}
}}
"""

NAT = """table ip home {
  chain out { type nat hook postrouting priority 100; oifname line masquerade PORTS; }
  chain to_router { type filter hook input priority 0; iifname line ct state new drop; }
}"""


def run(*command, script=None):
    return subprocess.run(command, input=script, text=True, check=True, stdout=subprocess.PIPE).stdout


def start_routing(rules=RULES):
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    run("nft", "-f", "-", script=rules)


def measured_loss():
    words = run("nft", "list", "chain", "ip", "audit", "forward").split()
    routed, dropped = (int(words[i + 1]) for i, word in enumerate(words) if word == "packets")
    return dropped / routed


def counted(counter):
    """In packets."""
    words = run("nft", f"list counter ip audit {counter}").split()
    return int(words[words.index("packets") + 1])


def start_recorder(command, device, path, *arguments):
    """Starts a program on a device. It writes what it saw to `path` when it is stopped."""
    recorder = subprocess.Popen([*command, device, path, *arguments], start_new_session=True)
    while not path.exists():
        assert recorder.poll() is None, f"{command} did not start"
        time.sleep(0.01)
    return recorder


def add_distance(program, hosts, round_trips_ms, folder):
    """Deals hosts into regions, and routes what each region sends through a delay line of its own.

    Not every kernel has netem.
    """
    lines = []
    for region, row in enumerate(round_trips_ms):
        device, table = f"far{region}", 10 + region
        lines.append(start_recorder([f"{program}-lab", "line"], device, folder / f"{device}.line", str([[ms / 2 for ms in row]])))
        for scope in ("all", device):
            Path(f"/proc/sys/net/ipv4/conf/{scope}/rp_filter").write_text("0")
        script = [f"link set {device} txqueuelen 10000 up", f"route add default dev {device} table {table}"]
        script += [f"rule add iif {it.port} table {table}" for it in hosts if it.number % len(row) == region]
        run("ip", "-batch", "-", script="\n".join(script))
    return lines


def new_namespace():
    """The process that holds a new network namespace, and the command that runs another in it."""
    holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 600"], stdout=subprocess.PIPE)
    holder.stdout.readline()
    return holder.pid, ["nsenter", "--target", str(holder.pid), "--net"]


def shaping(device, kbps):
    """The command that limits what a device sends, or lifts the limit."""
    shape = f"tbf rate {kbps}kbit burst 3000 latency 200ms" if kbps else "pfifo"
    return f"tc qdisc replace dev {device} root {shape}".split()


class Host:
    def __init__(self, number, uplink_kbps=None, network="10.0"):
        self.number, self.port, self.address = number, f"port{number}", f"{network}.{number}.2"
        self.gateway = f"{network}.{number}.1"
        pid, self.enter = new_namespace()
        # One segment a packet, or loss and the tap would treat a batch of datagrams as one.
        run("ip", "-batch", "-", script=f"""
            link add name {self.port} type veth peer name line gso_max_segs 1 netns {pid}
            address add {self.gateway}/24 dev {self.port}
            link set {self.port} up""")
        run(*self.enter, "ip", "-batch", "-", script=f"""
            link set lo up
            address add {self.address}/24 dev line
            link set line up
            route add default via {self.gateway}""")
        if uplink_kbps:
            self.shape_uplink(uplink_kbps)

    def shape_uplink(self, kbps):
        run(*self.enter, *shaping("line", kbps))

    def shape_downlink(self, kbps):
        run(*shaping(self.port, kbps))

    def hide_behind_nat(self, is_symmetric=False):
        """This host becomes a home router, and its programs run on a computer behind it."""
        router, (pid, self.enter) = self.enter, new_namespace()
        run(*router, "sh", "-ec", f"""echo 1 > /proc/sys/net/ipv4/ip_forward
            ip link add name lan up type veth peer name line gso_max_segs 1 netns {pid}
            ip address add 192.168.1.1/24 dev lan""")
        run(*router, "nft", "-f", "-", script=NAT.replace("PORTS", "fully-random" if is_symmetric else ""))
        run(*self.enter, "ip", "-batch", "-", script=f"""
            link set lo up
            address add 192.168.1.{self.number}/24 dev line
            link set line up
            route add default via 192.168.1.1""")

    def add_address(self, address):
        run(*self.enter, "ip", "address", "add", f"{address}/32", "dev", "line")
        run("ip", "route", "add", address, "via", self.address)
        return address

    def cut(self):
        run("nft", f"add element ip audit cut {{ {self.address} }}")

    def heal(self):
        run("nft", f"delete element ip audit cut {{ {self.address} }}")

    def tap(self, path):
        """Records what this host sends, before any of it is lost."""
        return start_recorder([sys.executable, Path(__file__).with_name("tap.py")], self.port, path)

    def note_whom_it_feeds(self):
        run("nft", "-f", "-", script=f"""
            add set ip audit fed {{ type ipv4_addr; flags dynamic, timeout; timeout 1s; }}
            insert rule ip audit forward iifname {self.port} meta length > 500 update @fed {{ ip daddr }}""")

    def fed(self):
        """The addresses to which it sent a packet long enough to be video, within the last second."""
        return re.findall(r"10\.0\.\d+\.2", run("nft", "list set ip audit fed"))
