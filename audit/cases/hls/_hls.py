"""Shared by the scripts beside it. Importing it seals the script's network, so it needs root.

Two machines, A and B, are namespaces on a bridge. The encoder, the cache and all players are outside them.
Every picture of the clip carries its own number, so any answer can be read back as a list of frames.
"""

import http.client
import json
import os
import re
import signal
import socket
import subprocess as sp
import sys
import threading
import time
from pathlib import Path
from urllib.parse import urljoin

sys.path.insert(1, os.path.abspath("audit/cases"))
from sandbox import Sandbox, failed, seal, verdict, wait_for  # noqa: E402,F401

seal()
BOX = Sandbox(sys.argv[1], in_memory=True)
BINARY, FPS = BOX.program, 25
path, spawn, said, stop = BOX.path, BOX.spawn, BOX.said, BOX.stop


def sh(command):
    done = sp.run(command, shell=True, cwd=BOX.folder, capture_output=True, text=True, timeout=120)
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stderr}")
    return done.stdout


def together(*jobs):
    """Runs functions side by side, and returns what each gave."""
    results = [None] * len(jobs)

    def run(nth):
        try:
            results[nth] = (jobs[nth](), None)
        except BaseException as error:
            results[nth] = (None, error)

    threads = [threading.Thread(target=run, args=(it,), daemon=True) for it in range(len(jobs))]
    [it.start() for it in threads]
    [it.join(900) for it in threads]
    for _, error in results:
        if error:
            raise error
    return [it for it, _ in results]


def clip(seconds, name="clip", gop=50, kbit=300, languages=("eng",), size="160x90"):
    """Makes NAME.ts, and returns its packets frame by frame."""
    sh(
        f"ffmpeg -v error -y -f lavfi -i testsrc2=size={size}:rate={FPS},noise=alls=30:allf=t -t {seconds} -g {gop}"
        f" -sc_threshold 0 -c:v libx264 -preset ultrafast -b:v {kbit}k -maxrate {kbit}k -bufsize {kbit}k -x264-params"
        f" aud=1 {name}.h264"
    )
    units = re.split(b"(?=\0\0\0\1\x09)", Path(path(f"{name}.h264")).read_bytes())[1:]

    def mark(n):
        return b"\0\0\0\1\x06\x05\x16" + b"numbered-picture%06d\x80" % n

    Path(path(f"{name}.h264")).write_bytes(b"".join(it[:6] + mark(n) + it[6:] for n, it in enumerate(units)))
    sounds = "".join(f" -f lavfi -i sine={440 * (n + 1)}:r=48000" for n in range(len(languages)))
    maps = "".join(f" -map {n + 1} -metadata:s:a:{n} language={it}" for n, it in enumerate(languages))
    sh(f"ffmpeg -v error -y -r {FPS} -i {name}.h264 -c copy {name}.mp4")
    sh(
        f"ffmpeg -v error -y -i {name}.mp4{sounds} -map 0{maps} -t {seconds} -c:v copy -c:a aac -b:a 32k"
        f" -pes_payload_size 0 {name}.ts"
    )
    data, frames, held = Path(path(f"{name}.ts")).read_bytes(), [], b""
    for at in range(0, len(data), 188):
        packet = data[at : at + 188]
        pid = (packet[1] & 31) << 8 | packet[2]
        if not 0x100 <= pid < 0x110:
            held += packet
            continue
        if pid == 0x100 and packet[1] & 64:
            frames.append(b"")
        if frames:
            frames[-1], held = frames[-1] + held + packet, b""
    return frames


def frames_in(body):
    """The numbers of the pictures in MPEG-TS, or in anything that holds them whole."""
    if body[:1] == b"G" and len(body) % 188 == 0:
        packets = (body[it : it + 188] for it in range(0, len(body), 188))
        body = b"".join(it[5 + it[4] :] if it[3] & 32 else it[4:] for it in packets)
    return [int(it) for it in re.findall(rb"numbered-picture(\d{6})", body)]


def spans(frames):
    """[0, 1, 2, 50, 51] as "0.0-0.1 2.0-2.1", in seconds."""
    runs = []
    for it in frames:
        if runs and runs[-1][1] == it:
            runs[-1][1] += 1
        else:
            runs.append([it, it + 1])
    return " ".join(f"{a / FPS:.1f}-{b / FPS:.1f}" for a, b in runs) or "nothing"


def get(url, source=None, timeout=15):
    """The status (0 for no answer), the body, and the address after any redirects."""
    for _ in range(4):
        host, target = re.fullmatch(r"http://([^/]+)(.*)", url).groups()
        connection = http.client.HTTPConnection(host, timeout=timeout, source_address=source and (source, 0))
        try:
            connection.request("GET", target)
            reply = connection.getresponse()
            body = reply.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error).encode(), url
        finally:
            connection.close()
        if reply.status not in (302, 307):
            break
        url = urljoin(url, reply.headers["Location"])
    return reply.status, body, url


def insist(url, source=None, tries=15):
    """The same, tried once a second until it gives 200."""
    for _ in range(tries):
        answer = get(url, source)
        if answer[0] == 200:
            break
        time.sleep(1)
    return answer


class Playlist:
    """`segments` maps each media sequence number to its address, length and discontinuity number."""

    def __init__(self, body, url):
        self.text, self.segments, self.at = body.decode(), {}, time.time()

        def tag(name):
            return int((re.search(rf"#EXT-X-{name}:(\d+)", self.text) or [0, 0])[1])

        self.first, self.target, self.is_ended = tag("MEDIA-SEQUENCE"), tag("TARGETDURATION"), "ENDLIST" in self.text
        breaks = tag("DISCONTINUITY-SEQUENCE")
        for line in self.text.splitlines():
            breaks += line == "#EXT-X-DISCONTINUITY"
            if line.startswith("#EXTINF:"):
                length = float(line[8:].split(",")[0])
            elif line and not line.startswith("#"):
                self.segments[self.first + len(self.segments)] = urljoin(url, line), length, breaks


def variants(master, source=None, tries=15):
    """The master playlist, the addresses of its variants, and its own."""
    status, body, url = insist(master, source, tries)
    lines = body.decode().splitlines() if status == 200 else []
    return body.decode(), [urljoin(url, it) for it in lines if not it.startswith("#")], url


def hls_replay(master, source=None, nth=0):
    """Joins, and fetches all that is listed. Returns the frames and the playlist."""
    text, listed, _ = variants(master, source)
    if not listed:
        return [], Playlist(b"# " + text.encode(), "")
    status, body, url = insist(listed[nth], source)
    playlist = Playlist(body if status == 200 else b"# " + body, url)
    return [n for it, *_ in playlist.segments.values() for n in frames_in(insist(it, source, 3)[1])], playlist


def rewind(origin, edge=None, at=0, rendition=0, most=200):
    """Plays old video by leases, as docs/spec/rewind.md says, until nothing follows. Returns the frames and the last
    lease."""
    place, frames, lease = f"at={at}", [], {}
    for _ in range(most):
        status, body, _ = insist(
            f"{origin}/rewind/lease?{place}&rendition={rendition}" + ("" if edge else "&from=origin")
        )
        if status != 200:
            return frames, {"status": status}
        lease = json.loads(body)
        if not lease["objects"]:
            break
        for name, _ in lease["objects"]:
            frames += frames_in(insist((edge or origin) + name, tries=5)[1])
            epoch, seq, count = re.match(r"/rewind/(.*)/(\d+)-(\d+)-", name).groups()
            place = f"after={epoch}/{int(seq) + int(count) - 1}"
    return frames, lease


class Player(threading.Thread):
    """Follows a live playlist by RFC 8216, and notes whatever the playlist takes back."""

    def __init__(self, master, source=None, nth=0, seconds=600):
        super().__init__(daemon=True)
        self.master, self.source, self.nth, self.seconds = master, source, nth, seconds
        self.frames, self.faults, self.errors, self.said, self.last, self.is_over = [], [], [], {}, None, False
        self.start()

    def run(self):
        self.url, wanted, began = variants(self.master, self.source, 40)[1][self.nth], None, time.time()

        def note(into, text):
            return into.append(f"{time.time() - began:.0f}s {text}")

        while not self.is_over and time.time() < began + self.seconds:
            status, body, url = get(self.url, self.source)
            if status != 200:
                note(self.errors, f"playlist {status} {body[:24]}")
                time.sleep(1)
                continue
            now, before = Playlist(body, url), self.last
            if before and now.first < before.first:
                note(self.faults, f"the first number fell by {before.first - now.first}")
            if before and max(now.segments) < max(before.segments):
                note(self.faults, f"the last number fell by {max(before.segments) - max(now.segments)}")

            def name(it):
                return (it[0].split("/hls/")[1], *it[1:])

            if changed := [n for n, it in now.segments.items() if self.said.get(n, name(it)) != name(it)]:
                note(self.faults, f"{len(changed)} numbers now name other segments")
            if long := [
                it[1] for n, it in now.segments.items() if n not in self.said and int(it[1] + 0.5) > now.target
            ]:
                note(self.faults, f"segments of {long} s under a target of {now.target}")
            self.said.update({n: name(it) for n, it in now.segments.items()})
            self.last, wanted = now, wanted or max(now.first, max(now.segments) - 2)
            for number in [it for it in now.segments if it >= wanted]:
                status, body, _ = insist(now.segments[number][0], self.source, 2)
                self.frames, wanted = self.frames + frames_in(body), number + 1
                if status != 200:
                    note(self.errors, f"segment {status}")
            if now.is_ended:
                break
            time.sleep(0.5)


class Feed(threading.Thread):
    """One encoder, which sends each frame on time by UDP to every address in `targets`."""

    def __init__(self, frames, targets, first=0):
        super().__init__(daemon=True)
        self.frames, self.targets, self.at, self.is_over = frames, list(targets), first, False
        self.began = time.time() - first / FPS
        self.start()

    def run(self):
        out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        for at in range(self.at, len(self.frames)):
            self.at = at
            time.sleep(max(0, self.began + self.at / FPS - time.time()))
            if self.is_over:
                return
            frame = self.frames[self.at]
            for target in self.targets:
                for at in range(0, len(frame), 1316):
                    out.sendto(frame[at : at + 1316], target)

    def until(self, second):
        time.sleep(max(0, self.began + second - time.time()))


def accepting_workers(master):
    """The ids of nginx's workers that still take new connections."""
    listing = sh(f"ps -o pid=,args= --ppid {master} || true")
    return {it.split()[0] for it in listing.splitlines() if it.rstrip().endswith("worker process")}


class Site:
    """Machines A and B and an edge, on addresses of their own, so that several sites can run at once."""

    count, lock = 0, threading.Lock()

    def __init__(self, name, flags="", pair=True, edge=True, command="origin", budget="200Mbit", cap="100Mbit"):
        with Site.lock:
            n = Site.count = Site.count + 1
        self.name, self.n, self.pair, self.command, self.process = name, n, pair, command, {}
        self.ip = {"A": f"11.{n}.1.1", "B": f"11.{n}.2.1"}
        self.url = {it: f"http://{ip}:7350" for it, ip in self.ip.items()}
        self.edge = f"http://11.{n}.0.1:{8000 + n}"
        self.flags = f"--cap {cap} {flags}" + (f" --edge {self.edge} --edge-budget {budget}" if edge else "")
        self.flags += f" --api-token {os.urandom(16).hex()}" if command == "serve" else ""
        sh(f"ip link add br{n} type bridge && ip addr add 11.{n}.0.1/16 dev br{n} && ip link set br{n} up")
        sh(f"ip route add local 12.{n}.0.0/16 dev lo")
        self.enter = {it: self.machine(it, ip) for it, ip in self.ip.items()}

    def machine(self, name, ip):
        """Puts one more on the bridge. Returns the words that run a command there."""
        n, holder = self.n, spawn("holder", ["unshare", "--net", "sleep", "1800"])
        wait_for(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10) or failed(
            "no namespace"
        )
        inside = f"nsenter --net=/proc/{holder.pid}/ns/net"
        sh(
            f"ip link add v{n}{name} type veth peer name eth0 netns {holder.pid} && ip link set v{n}{name} master br{n}"
            f" up"
        )
        sh(
            f"{inside} sh -c 'ip link set lo up; ip addr add {ip}/16 dev eth0; ip link set eth0 up; ip route add"
            f" default via 11.{n}.0.1'"
        )
        return inside

    def address(self, nth):
        """A player's, in a network of its own."""
        return f"12.{self.n}.{nth}.1"

    def data(self, machine):
        return path(self.name + machine)

    def said(self, machine):
        return said(self.name + machine)

    def start(self, machine, more="", data=None, source=None):
        ip, before = self.ip[machine], self.said(machine).count("Dashboard at")
        flags = f"--data {data or self.data(machine)} --listen {ip}:7350 --trust-input-network {self.flags}"
        flags += " --input " + (source or (f"udp://{ip}:9000" if self.command == "origin" else f"rtmp://{ip}:1935"))
        if self.pair:
            flags += f" --standby {self.ip['B']}:7350" if machine == "A" else f" --standby-for {self.ip['A']}:7350"
        if self.command == "origin" and not data:
            flags += f" --key {path(self.name + '.key')}"
        argv = f"{self.enter[machine]} {BINARY} {self.command} {flags} {more}".split()
        self.process[machine] = spawn(self.name + machine, argv)
        if not wait_for(lambda: self.said(machine).count("Dashboard at") > before, 20):
            failed(self.said(machine))

    def kill(self, machine):
        stop(self.process[machine])

    def strike(self, machine, fault):
        """Does "kill", "pause" or "cut" to a machine for good. Any other fault is none."""
        if fault == "kill":
            self.kill(machine)
        elif fault == "pause":
            self.process[machine].send_signal(signal.SIGSTOP)
        elif fault == "cut":
            rule = "type filter hook output priority 0; policy drop;"
            sh(f"{self.enter[machine]} nft 'table ip cut {{ chain out {{ {rule} }}; }}'")

    def inputs(self, port=9000):
        return [(self.ip[it], port) for it in ("AB" if self.pair else "A")]

    def nginx(self, data=None):
        """Installs the generated file, with only its folders and its local port moved. A second call reloads."""
        own = path(self.name + "-nginx")
        os.makedirs(own, exist_ok=True)
        file = Path(data or self.data("A"), "edge-nginx.conf")
        wait_for(file.exists, 20)
        time.sleep(1)  # It may still be being written.
        site = re.sub(r"/var/(lib|log)/nginx", own, file.read_text()).replace(":7359", f":{7400 + self.n}")
        head = f"daemon off; user root; pid {own}/pid; events {{ worker_connections 4096; }}"
        kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
        temporary = " ".join(f"{it}_temp_path {own}/{it}-temp;" for it in kinds)
        Path(own, "conf").write_text(f"{head} http {{ access_log off; {temporary} {site} }}")
        if "nginx" in self.process:
            old = accepting_workers(self.process["nginx"].pid)
            self.process["nginx"].send_signal(1)
            if not wait_for(lambda: not old & accepting_workers(self.process["nginx"].pid), 60):
                failed("nginx did not reload: " + said(self.name + "-nginx"))
        else:
            self.process["nginx"] = spawn(
                self.name + "-nginx", ["/usr/sbin/nginx", "-c", f"{own}/conf", "-e", "stderr"]
            )
        if not wait_for(lambda: get(self.edge + "/none")[0], 10):
            failed(said(self.name + "-nginx"))

    def edge_log(self):
        return [it.split() for it in Path(path(self.name + "-nginx"), "swarmcast.log").read_text().splitlines()]

    def part(self):
        """A and B lose each other, and nobody else."""
        for it, other in ("AB", "BA"):
            rule = f"type filter hook input priority 0; ip saddr {self.ip[other]} drop;"
            sh(f"{self.enter[it]} nft 'table ip cut {{ chain in {{ {rule} }}; }}'")

    def heal(self):
        for it in "AB":
            sh(f"{self.enter[it]} nft delete table ip cut")

    def stream(self, words, machine="A"):
        return json.loads(sh(f"{self.enter[machine]} {BINARY} stream {words} --data {self.data(machine)} --json"))

    def publish(self, stream, start=0, seconds=600, to=("main", "standby"), name="clip"):
        """One ffmpeg, for both servers of `serve`."""
        outputs = "|".join(f"[f=flv:onfail=ignore]{stream['publish'][it]}" for it in to if stream["publish"].get(it))
        words = (
            f"ffmpeg -v error -re -ss {start} -t {seconds} -i {name}.ts -map 0 -c copy -tag:v 7 -tag:a 10 -bsf:a"
            f" aac_adtstoasc -f tee"
        )
        return spawn(self.name + "-encoder", [*words.split(), outputs])

    def report(self, machines="A", flags=""):
        return json.loads(sh(f"{BINARY} report {' '.join(self.data(it) for it in machines)} --json {flags}"))

    def bill(self, machines="A"):
        """The report, with the edge's figures from nginx's log."""
        return self.report(machines, f"--edge-log {path(self.name + '-nginx')}/swarmcast.log")


def served(name, flags="--hls --rewind 1h", **options):
    """`swarmcast serve` behind nginx, and its match "derby"."""
    site = Site(name, flags, command="serve", **options)
    for it in "AB" if site.pair else "A":
        site.start(it)
    site.nginx()
    time.sleep(4)
    return site, site.stream("add derby")


def lacking(frames, start, end):
    """How many of those seconds of the clip are not among `frames`."""
    return len(set(range(round(start * FPS), round(end * FPS))) - set(frames)) / FPS
