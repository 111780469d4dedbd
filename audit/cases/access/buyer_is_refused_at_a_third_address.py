"""A viewer that calls by WebSocket, as a browser does, and an HLS player at the same address take two of a ticket's
five places. So a buyer who watches on the page and casts to a television is told `ticket-shared` at the third address.

The viewer here is `swarmcast watch --peers none`. In the control it is an ordinary app, and five addresses work.
It breaks P67 and P282.
"""

import os
import subprocess as sp
import time

from _kit import BOX, ORIGIN, failed, origin, run, sh, spawn, stop, until, verdict, wait_for


def house(nth):
    """A network namespace with the one public address 12.0.N.2. Returns the command that runs a program there."""
    holder = spawn("house", ["unshare", "--net", "sleep", "170"])
    wait_for(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
    inside = f"nsenter -t {holder.pid} --net"
    sh(
        f"ip link add house{nth} type veth peer name eth0 netns {holder.pid} && ip addr add 12.0.{nth}.1/24 dev"
        f" house{nth}"
        f" && ip link set house{nth} up && {inside} sh -c 'ip link set lo up && ip addr add 12.0.{nth}.2/24 dev eth0"
        f" && ip link set eth0 up && ip route add default via 12.0.{nth}.1'"
    )
    return inside.split()


def trial(name, *flags):
    link, outcomes, viewers = run("ticket", "--data", "match").stdout.strip(), [], []
    for nth, inside in enumerate(houses):
        viewers.append(BOX.watch(f"{name}{nth}", link, *flags, wrap=inside, output="/dev/null"))
        plays = until(lambda: any(it["event"] == "played" for it in BOX.events(f"{name}{nth}")), 8)  # noqa: B023
        address = f"http://{ORIGIN}/hls/master.m3u8?ticket={link.split('ticket=')[1]}"
        answer = sp.run([*inside, "curl", "-sLm10", address], capture_output=True, text=True).stdout
        outcomes.append(
            "both" if plays and answer.startswith("#EXTM3U") else f"viewer {plays}, HLS {answer.split(':')[0]}"
        )
    stop(*viewers)
    return outcomes


houses = [house(nth) for nth in range(5)]
origin("match", "red", "--hls --require-tickets")
time.sleep(8)
control, tabs = trial("app"), trial("tab", "--peers", "none")
if control != ["both"] * 5:
    failed(f"the control gave {control}")
print("control: an app and an HLS player both played at each of five addresses")
verdict(tabs != control, f"with a viewer on a WebSocket, both played at {tabs.count('both')} of five: {tabs}")
