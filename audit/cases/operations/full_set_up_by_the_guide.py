"""Steps 2 to 8 of docs/broadcaster/guide.md, run as written on four machines, pass the check and play by HLS.

Each machine is a set of namespaces. _guide_stand_ins.sh plays ssh, systemctl, certbot and apt-get. ffmpeg plays OBS.
"""

import os
import re
import subprocess as sp
import time
from pathlib import Path

from rig import BINARY, WORK, Pebble, check, failed, names, path, problems, said, sh, spawn, verdict, wait_for

ADDRESSES = {name: f"12.0.0.{nth}" for nth, name in enumerate(["live", "standby", "edge", "tracker"], 1)}
PLACES = {
    "the origin": ["live"],
    "the standby": ["standby"],
    "both origins": ["live", "standby"],
    "the edge": ["edge"],
    "the tracker": ["tracker"],
    "your own machine": [None],
    "the encoder's machine": [None],
}
ENCODER = "ffmpeg -v error -re -stream_loop -1 -i clip.mp4 -c copy -f flv"


def boot(name, address):
    """A machine has its own network, processes, /etc and /var. All of it ends with the process that holds it."""
    private = "for it in /var/lib /var/log /run /dev/shm; do mount -t tmpfs tmpfs $it; done"
    script = f"set -e; cp -a /etc {name}-etc; mount --bind {name}-etc /etc; {private}"
    script += "; mkdir -p /var/lib/nginx /var/log/nginx; rm -f /etc/nginx/sites-enabled/*"
    script += f"; touch {name}.up; while :; do sleep 1; done"
    holder = spawn(name, ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", script])
    if not wait_for(Path(path(f"{name}.up")).exists, 30):
        failed(f"{name} did not start: {said(name)}")
    Path(path(f"{name}.test.pid")).write_text(str(holder.pid))
    sh(f"ip link add {name} up master lan type veth peer name eth0 netns {holder.pid}")
    run(name, f"ip link set lo up; ip link set eth0 up; ip addr add {address}/24 dev eth0")
    run(name, "ip route add default via 12.0.0.254")


def run(machine, commands):
    shell = ["bash", "-e", "-o", "pipefail", "-c"] if machine is None else ["ssh", f"root@{machine}.test"]
    done = sp.run([*shell, commands], cwd=WORK, input="", capture_output=True, text=True, check=False)
    if done.returncode:
        verdict(True, f"at {machine or 'home'}, this failed:\n{commands}\n{done.stderr}")
    return done.stdout


def steps():
    """Each block of commands with its machines. A link to the copying of the edge's files stands for that block."""
    guide = Path("docs/broadcaster/guide.md").read_text().replace(".example.org", ".test")
    guide = guide[guide.index("## 2. ") : guide.index("## On the day")]
    copying = re.search(r"### Copy the edge's files.*?```sh\n(.*?)```", guide, re.S)[1]
    place = ["live"]
    for found in re.finditer(r"(?m)```sh\n((?s:.*?))```|^#+ |\*\*([^*]+)\*\*|\(#copy-the-edges-files\)", guide):
        if found[1]:
            yield place, found[1]
        elif found[0].startswith("("):
            yield [None], copying
        else:
            place = PLACES.get(found[2], place) if found[2] else ["live"]


names(ca="11.9.0.1", **ADDRESSES)
Pebble()
sh(f"mkdir bin && ln -s {BINARY} bin/swarmcast")
for program in ["ssh", "systemctl", "certbot", "apt-get"]:
    os.symlink(Path(__file__).resolve().with_name("_guide_stand_ins.sh"), path(f"bin/{program}"))
os.environ.update(PATH=f"{path('bin')}:{os.environ['PATH']}", WORK=WORK, UNITS=os.path.abspath("deploy/systemd"))
sh("ip link add lan up type bridge && ip addr add 12.0.0.254/24 dev lan")
sh("ffmpeg -v error -f lavfi -i testsrc2=size=160x90:rate=25 -f lavfi -i sine -t 60 -g 50 -pix_fmt yuv420p clip.mp4")
for machine in ADDRESSES.items():
    boot(*machine)
# Step 1 leaves this folder. audit/release/package.py follows that step, and copies the page.
run("live", "install -d -m 700 /var/lib/swarmcast")

for machines, block in steps():
    if "swarmcast send" in block:
        wait_for(lambda: "is valid until" in said("standby.test"), 60)
        spawn("send", ["bash", "-c", block])
        time.sleep(3)
        spawn("encoder", [*ENCODER.split(), "rtmp://127.0.0.1:1935/live/live"])
    elif block.startswith("ffplay"):
        playlist = block.split("'")[1]
    elif not block.startswith("curl"):
        for machine in machines:
            run(machine, block)

link = run("live", "swarmcast ticket --data /var/lib/swarmcast --valid 3h").strip()
has_joined = wait_for(lambda: "The tracker tracker.test:443 has joined" in said("live.test"), 30)
faults = [] if has_joined else ["the tracker has not joined"]
wait_for(lambda: check(link)[0] == 0, 60)
faults += [it for it in problems(check(link)[1]) if ": failed" in it]
playlist = playlist.replace("TICKET", link.split("ticket=")[1])
run(None, f"ffmpeg -v error -i '{playlist}' -t 4 -map 0:v:0 -c copy played.ts")
verdict(faults, f"{faults or 'it passes the check, and plays by HLS'}")
