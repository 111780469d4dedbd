"""P82, P83: an encoder with the key can publish to the SRT address that the origin prints.

The origin's machine has two addresses, as with a floating one, and listens on 0.0.0.0. The encoder and an app are
on another machine. The origin advertises its first address in the control, and its second in the trigger.
"""

import os
import re
import subprocess as sp
import time

from _feeds import KEY, PORTS, begin, clip, packets, sandbox, together

box = begin()
source = clip(box, "source.ts", 12)
far = box.spawn("far", ["unshare", "--net", "sleep", "170"])
sandbox.wait_for(lambda: os.readlink(f"/proc/{far.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10)
there = ["nsenter", "--net", "--target", str(far.pid)]
sp.run(
    [
        "sh",
        "-ec",
        f"""ip link add near type veth peer name far netns {far.pid}
    ip addr add 198.18.0.1/24 dev near; ip addr add 198.18.0.2/24 dev near; ip link set near up""",
    ],
    check=True,
)
sp.run([*there, "sh", "-ec", "ip addr add 198.18.0.9/24 dev far; ip link set far up; ip link set lo up"], check=True)


def run(name, address):
    port = next(PORTS)
    flags = f"--listen 0.0.0.0:{port} --advertise {address}:{port} --input srt://0.0.0.0:{port + 1} --cap 50Mbit"
    _, link = box.origin(name, *flags.split(), "--dashboard", f"127.0.0.1:{port + 2}", env={"SWARMCAST_INPUT_KEY": KEY})
    box.watch(name + "-viewer", link, wrap=there)
    url = f"srt://{address}:{port + 1}?passphrase={KEY}"
    argv = [*there, "ffmpeg", "-v", "error", "-re", "-i", source, "-c", "copy", "-f", "mpegts", url]
    tries = next((nth for nth in (1, 2, 3) if box.spawn(name + "-encoder", argv).wait(40) == 0), None)
    time.sleep(2)
    printed = re.search(r"srt://[\d.:]+", box.said(name))
    return packets(box.path(name + "-viewer.ts"), "v"), tries, printed and printed[0]


control, trigger = together(lambda: run("control", "198.18.0.1"), lambda: run("trigger", "198.18.0.2"))
for name, (pictures, tries, printed) in (("first address", control), ("second address", trigger)):
    outcome = "connected" if tries else "failed to connect 3 times"
    print(f"{name}: the origin prints {printed}; the encoder {outcome}; a viewer got {pictures} pictures")
if control[0] < 150:
    sandbox.failed("the control had no video")
sandbox.verdict(not trigger[1], "whether SRT fails at the second address")
