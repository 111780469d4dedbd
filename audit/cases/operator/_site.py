"""The guide's machines, each a set of namespaces with no way out. It builds on audit/cases/operations/rig.py."""

import base64
import json
import os
import re
import subprocess as sp
import sys
import time
from pathlib import Path

sys.path.insert(1, os.path.abspath("audit/cases/operations"))
from rig import (  # noqa: F401
    BINARY,
    BOX,
    WORK,
    Pebble,
    Viewer,
    check,
    failed,
    names,
    path,
    problems,
    said,
    sh,
    spawn,
    stop,
    verdict,
    wait_for,
)

ADDRESSES = {name: f"12.0.0.{nth}" for nth, name in enumerate(["live", "standby", "edge", "tracker", "spare"], 1)}
DATA = "/var/lib/swarmcast"
GUIDE = Path("docs/broadcaster/guide.md").read_text().replace(".example.org", ".test")
COPYING = re.search(r"### Copy the edge's files.*?```sh\n(.*?)```", GUIDE, re.S)[1]


def boot(name):
    private = (
        "for it in /var/lib /var/log /run /dev/shm; do mount -t tmpfs -o mode=755 tmpfs $it; done; chmod 1777 /dev/shm"
    )
    script = f"set -e; cp -a /etc {name}-etc; mount --bind {name}-etc /etc; mount --bind hosts /etc/hosts; {private}"
    script += "; mkdir -p /var/lib/nginx /var/log/nginx; rm -f /etc/nginx/sites-enabled/*"
    script += "; sed -i 's|^worker_processes.*|worker_processes 2;|' /etc/nginx/nginx.conf"
    script += f"; touch {name}.up; while :; do sleep 1; done"
    holder = spawn(name, ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", script])
    if not wait_for(Path(path(f"{name}.up")).exists, 30):
        failed(f"{name} did not start: {said(name)}")
    Path(path(f"{name}.test.pid")).write_text(str(holder.pid))
    sh(f"ip link add {name} up master lan type veth peer name eth0 netns {holder.pid}")
    at(
        name,
        f"ip link set lo up; ip link set eth0 up; ip addr add {ADDRESSES[name]}/24 dev eth0; ip route add default via"
        " 12.0.0.254",
    )


def at(machine, commands, must=True):
    """Runs commands on a machine, or with None on the operator's own."""
    shell = ["bash", "-e", "-o", "pipefail", "-c"] if machine is None else ["ssh", f"root@{machine}.test"]
    done = sp.run([*shell, commands], cwd=WORK, input="", capture_output=True, text=True, check=False)
    if done.returncode and must:
        failed(f"at {machine or 'home'}, this failed:\n{commands}\n{done.stderr}")
    return done.stdout if must else done


def set_up(*machines, size="320x180", seconds=200):
    os.chmod(WORK, 0o755)
    names(ca="11.9.0.1", **ADDRESSES)
    Pebble()
    sh(
        f"mkdir bin && cp {BINARY} bin/swarmcast && cp -r {os.path.abspath('deploy')} deploy && cp -rL"
        f" {os.path.abspath('web/dist')} page && chmod -R a+rX ."
    )
    for program in ["ssh", "systemctl", "certbot", "apt-get"]:
        os.symlink(Path(__file__).resolve().with_name("_stand_ins.sh"), path(f"bin/{program}"))
    os.environ.update(
        PATH=f"{path('bin')}:{os.environ['PATH']}",
        WORK=WORK,
        UNITS=path("deploy/systemd"),
        CURL_CA_BUNDLE=path("trusted.crt"),
    )
    sh("ip link add lan up type bridge && ip addr add 12.0.0.254/24 dev lan")
    sh(
        f"ffmpeg -v error -f lavfi -i testsrc2=size={size}:rate=25 -f lavfi -i anoisesrc=a=0.1:r=48000 -t {seconds}"
        " -preset ultrafast -g 50 -b:v 400k -b:a 48k -pix_fmt yuv420p clip.mp4"
    )
    for machine in machines:
        boot(machine)


def configure(machine, *lines):
    """Writes an origin's file: the guide's step 2, and then these lines."""
    text = "\n".join(
        ["[origin]", f'domain = "{machine}.test"', 'cap = "50Mbit"', 'input = "rtmps://0.0.0.0:1935"', *lines]
    )
    at(machine, f"[ -d {DATA} ] || install -d -m 700 {DATA}; cat > {DATA}/swarmcast.toml <<'END'\n{text}\nEND")


def log(machine):
    return said(f"{machine}.test")


def start(machine, verb="start"):
    before = log(machine).count("is valid until")
    at(machine, f"PAUSE=0 systemctl {verb} swarmcast-origin")
    if not wait_for(lambda: log(machine).count("is valid until") > before, 40):
        failed(f"{machine} did not start: {log(machine)}")


def pair(*lines, main=(), standby=()):
    """The guide's step 6."""
    configure("live", *lines, *main, 'standby = "standby.test:443"')
    start("live")
    at("standby", f"install -d -m 700 {DATA}")
    at(
        None,
        f"ssh root@live.test tar -C {DATA}/ -c key input-key | ssh root@standby.test tar -C {DATA}/ -x --no-same-owner",
    )
    configure("standby", *lines, *standby, 'standby-for = "live.test:443"')
    start("standby")


def edge():
    """The guide's step 4, on the edge."""
    at("edge", "apt-get install nginx; certbot -d edge.test")
    at(None, COPYING)


def encoder(*machines, name="encoder", begin=0):
    """ffmpeg, behind `swarmcast send`. Returns both processes."""
    key = at(machines[0], f"cat {DATA}/input-key").strip()
    targets = [it for machine in machines for it in ("--to", f"rtmps://{machine}.test/live")]
    before = said("send")
    sender = spawn("send", ["swarmcast", "send", *targets], {"SWARMCAST_INPUT_KEY": key})
    wait_for(lambda: said("send") != before, 10)
    time.sleep(1)
    return sender, obs(name, begin)


def obs(name="encoder", begin=0):
    return spawn(
        name, f"ffmpeg -v error -re -ss {begin} -i clip.mp4 -c copy -f flv rtmp://127.0.0.1:1935/live/live".split()
    )


def ticket(machine="live"):
    return at(machine, f"swarmcast ticket --data {DATA} --valid 3h").strip()


def link(machine="live"):
    return at(machine, f"cat {DATA}/link").strip()


def metrics(machine):
    text = at(machine, "curl -s -m 3 http://127.0.0.1:7390/metrics || true")
    lines = [it.rsplit(" ", 1) for it in text.splitlines() if it.startswith("swarmcast_")]
    return {name.removeprefix("swarmcast_"): float(value) for name, value in lines}


def warnings(machine):
    return sorted(
        name.split('"')[1] for name, value in metrics(machine).items() if name.startswith("warning{") and value
    )


def seconds_exported(machine):
    """How much video `swarmcast export` gives from that origin's folder, in all of its files."""
    at(machine, f"rm -rf /run/out; mkdir /run/out; swarmcast export {DATA} --output /run/out/match.mp4", must=False)
    count = "ffprobe -v error -select_streams v:0 -count_packets -show_entries stream=nb_read_packets -of csv=p=0"
    return sum(map(int, at(machine, f"for it in /run/out/*.mp4; do {count} $it; done").split())) / 25


def notes(machine, since=0):
    """The origin's log from that offset, without its status lines."""
    return [it for it in log(machine)[since:].splitlines() if " watching, " not in it]


def on_air():
    return [it for it in ("live", "standby") if metrics(it).get("origin_active")]


def faults(link, *flags):
    status, findings = check(link, *flags)
    return status, problems(findings)


def wipe(*machines):
    """Stops every origin and all that was started at home, and empties the data folders."""
    stop(*[it for it in BOX.processes if it.args[0] not in ("unshare", "pebble")])
    for machine in machines:
        at(machine, f"systemctl stop swarmcast-origin; rm -rf {DATA} /run/swarmcast /etc/unit-env")


def seller(name):
    """A site's own key, as in docs/broadcaster/tickets.md. Returns the line for the config file."""
    sh(
        f"openssl genpkey -algorithm ed25519 -out {name}.key && openssl pkey -in {name}.key -pubout -out {name}.pem &&"
        f" chmod a+r {name}.pem"
    )
    return f'ticket-issuer = ["{path(name)}.pem"]'


def sell(name, link, seconds=3 * 3600):
    def encode(it):
        return base64.urlsafe_b64encode(it).rstrip(b"=").decode()

    claims = {"aud": link[12:76], "exp": int(time.time()) + seconds, "sub": os.urandom(8).hex()}
    signed = encode(b'{"alg":"EdDSA","typ":"JWT"}') + "." + encode(json.dumps(claims).encode())
    Path(path("signed")).write_text(signed)
    sh(f"openssl pkeyutl -sign -rawin -inkey {name}.key -in signed -out signature")
    return f"{link}&ticket={signed}.{encode(Path(path('signature')).read_bytes())}"


def plays(link, seconds=8):
    """Whether a newcomer with this link gets video."""
    viewer = Viewer(f"newcomer-{os.urandom(3).hex()}", link)
    wait_for(lambda: viewer.plays() or viewer.process.poll() is not None, seconds)
    stop(viewer.process)
    return bool(viewer.plays())
