"""A camera whose pictures are numbered and whose sound tells the time, encoders of it, and a judge.

Picture N is made N / 25 s after `Show.roll()`. The judge decodes what `watch` wrote or `export` gave,
and reads each picture's number, and when its bytes left `watch`.
"""

import array
import bisect
import glob
import itertools
import os
import re
import shlex
import signal
import socket
import subprocess as sp
import sys
import threading
import time
import urllib.request
from typing import NamedTuple

sys.path.insert(0, os.path.join(os.getcwd(), "audit", "cases"))
import sandbox  # noqa: E402

FPS, KEY = 25, "0123456789abcdef0123"
PORTS = itertools.count(20000)
H264 = "-c:v libx264 -preset veryfast -pix_fmt yuv420p -g 50 -sc_threshold 0 -b:v 400k -maxrate 400k -bufsize 400k"
AAC = "-c:a aac -b:a 64k -aac_pns 0 -aac_tns 0 -aac_is 0"
# The options of the ffmpeg command with which the guide of 0.6 fed two origins.
RETRY = (
    "attempt_recovery=1:recover_any_error=1:recovery_wait_time=1:drop_pkts_on_overflow=1:restart_with_keyframe=1"
    ":queue_size=10000"
)


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def together(*jobs):
    """Runs (function, arguments...) side by side, and returns their results."""
    results = [None] * len(jobs)

    def run(n, work, *args):
        results[n] = work(*args)

    for thread in [background(run, n, *job) for n, job in enumerate(jobs)]:
        thread.join(400)
    if None in results:
        sandbox.failed("a run did not finish")
    return results


def scene(size="320x180", picture="testsrc2", then=""):
    """ffmpeg's inputs. 16 bars give the number and 16 its check. The pitch is 300 Hz, and 10 more each second."""
    width, height = map(int, size.split("x"))
    word = "if(lt(X,16),bitand(N,pow(2,X)),bitand(mod(N*40503+21845,65536),pow(2,X-16)))"
    bars = (
        f"nullsrc=s=32x2:r={FPS},geq=lum='if({word},235,16)':cb=128:cr=128,"
        f"scale={width}:{height // 8 * 2}:flags=neighbor"
    )
    sound = "aevalsrc='0.3*sin(2*PI*(300*t+5*t*t))':s=48000:c=stereo"
    return f'-f lavfi -i "{picture}=s={size}:r={FPS}{then}[a];{bars}[b];[a][b]overlay" -f lavfi -i "{sound}"'


def ffmpeg(words):
    sp.run(["ffmpeg", "-v", "error", "-y", "-nostdin", *shlex.split(words)], check=True, timeout=170)


def clip(box, name, seconds, options=f"{H264} {AAC}", **looks):
    ffmpeg(f"{scene(**looks)} -t {seconds} {options} {box.path(name)}")
    return box.path(name)


class Picture(NamedTuple):
    number: int  # None if its bars are spoilt.
    checksum: str
    pts: float
    place: int
    age: float = 0.0


def pictures(file):
    """Every picture that ffmpeg decodes of a file's first video track."""
    filters = "showinfo,crop=iw:ih/8:0:ih/16,scale=32:1:flags=area,format=gray"
    words = (
        f"ffmpeg -nostdin -hide_banner -nostats -threads 1 -copyts -i {file} -map 0:v:0 -vsync passthrough -vf"
        f" {filters} -f rawvideo -"
    )
    done = sp.run(words.split(), capture_output=True, timeout=120)
    rows = re.findall(r"pts_time:(\S+)\s+(?:pos:\s*(-?\d+))?.*? checksum:(\w+)", done.stderr.decode(errors="replace"))
    found = []
    for n, (pts, place, checksum) in enumerate(rows):
        word = sum((it > 127) << bit for bit, it in enumerate(done.stdout[32 * n : 32 * n + 32]))
        number = word & 65535 if word >> 16 == ((word & 65535) * 40503 + 21845) % 65536 else None
        found.append(Picture(number, checksum, float(pts) if pts != "NOPTS" else 0.0, int(place or -1)))
    return found


def sound(file, track=0):
    """The camera's time that each tenth of a second of sound tells, or None where it is silent or mixed."""
    words = f"ffmpeg -nostdin -v quiet -i {file} -map 0:a:{track} -ac 1 -ar 16000 -f s16le -"
    samples, told = array.array("h", sp.run(words.split(), capture_output=True, timeout=120).stdout), []
    for at in range(0, len(samples) - 1600, 1600):
        part = samples[at : at + 1600]
        rises = [n + a / (a - b) for n, (a, b) in enumerate(zip(part, part[1:], strict=False)) if a < 0 <= b]
        steps = [b - a for a, b in zip(rises, rises[1:], strict=False)]
        is_pure = len(steps) > 20 and max(part) > 3000 and max(steps) < 1.15 * min(steps)
        told.append((16000 * len(steps) / sum(steps) - 300) / 10 if is_pure else None)
    return told


def runs(numbers):
    """Such as '0-499 350-900'."""
    out = []
    for it in (it for it in numbers if it is not None):
        if out and out[-1][1] + 1 == it:
            out[-1][1] = it
        else:
            out.append([it, it])
    words = [f"{a}-{b}" if a != b else str(a) for a, b in out]
    return " ".join(words[:24]) + (" ..." if len(words) > 24 else "")


class Verdict:
    def __init__(self, found, true_checksums=None):
        self.pictures, self.numbers = found, [it.number for it in found if it.number is not None]
        highest = list(itertools.accumulate(self.numbers, max))
        self.repeated = len(self.numbers) - len(set(self.numbers))
        self.backward = sum(it <= top for it, top in zip(self.numbers[1:], highest, strict=False))
        self.oldest = max((it.age for it in found), default=0.0)
        self.too_old = sum(it.age > 8.5 for it in found)  # Half a second is allowed for the encoder's own start.
        self.spoilt = sum(
            it.number is None or (true_checksums is not None and it.checksum not in true_checksums) for it in found
        )

    def __str__(self):
        ages = f", {self.too_old} over 8 s old, the oldest {self.oldest:.1f} s" if self.oldest else ""
        return (
            f"{len(self.pictures)} pictures, {self.repeated} twice, {self.backward} out of order, "
            f"{self.spoilt} spoilt{ages} [{runs(self.numbers)}]"
        )


class Viewer:
    """`swarmcast watch --output -`, with the time at which each byte came out."""

    def __init__(self, show, name, *flags):
        self.show, self.box, self.name, self.ends, self.times = show, show.box, name, [], []
        argv = [
            self.box.program,
            "watch",
            show.link,
            "--no-port-mapping",
            "--output",
            "-",
            "--http",
            f"127.0.0.1:{next(PORTS)}",
        ]
        self.process = self.box.spawn(
            name, [*argv, "--events", self.box.path(name + ".json"), *flags], stdout=sp.PIPE, bufsize=0
        )
        self.file = self.box.path(name + ".out")
        self.reader = background(self.read)

    def read(self):
        with open(self.file, "wb") as out:
            while data := self.process.stdout.read(1 << 20):
                out.write(data)
                self.ends.append(out.tell())
                self.times.append(time.time())

    def judge(self, true_checksums=None):
        self.box.stop(self.process)
        self.reader.join(5)
        found, written = [], 0.0
        for it in pictures(self.file)[:-4]:  # It was killed in mid-stream.
            if it.place >= 0:
                written = self.times[bisect.bisect_right(self.ends, it.place)]
            found.append(it._replace(age=0.0 if it.number is None else written - self.show.began - it.number / FPS))
        events = self.box.events(self.name)
        self.skips = [it for it in events if it["event"] != "played"]
        self.worst_delay = max((it["delay_ms"] or 0 for it in events if it["event"] == "played"), default=0) / 1000
        return Verdict(found, true_checksums)

    def says(self):
        return f"watch reported {len(self.skips)} skips and a delay of at most {self.worst_delay:.1f} s"


class Show:
    """One origin. `source` is rtmp, srt or udp, or what --input takes."""

    def __init__(self, box, name, source, *flags, port=None):
        self.box, self.name, self.kind = box, name, source
        self.port, self.input_port, self.dashboard = port or next(PORTS), next(PORTS), next(PORTS)
        source = f"{source}://127.0.0.1:{self.input_port}" if source in ("rtmp", "rtmps", "srt", "udp") else source
        self.flags = ["--listen", f"127.0.0.1:{self.port}", "--dashboard", f"127.0.0.1:{self.dashboard}"]
        self.flags += ["--cap", "30Mbit", "--input", source, *flags]
        self.start()
        self.began = time.time()

    def start(self):
        box, starts = self.box, self.box.said(self.name).count("swarmcast://")
        argv = [box.program, "origin", "--data", self.name, *self.flags]
        self.origin = box.spawn(self.name, argv, {"SWARMCAST_INPUT_KEY": KEY}, stdin=sp.PIPE, bufsize=0)
        if not sandbox.wait_for(lambda: box.said(self.name).count("swarmcast://") > starts, 15):
            sandbox.failed(f"{self.name} did not start: {box.said(self.name)}")
        self.link = box.read(self.name + "/link").strip()

    def watch(self, name="viewer", *flags):
        return Viewer(self, f"{self.name}-{name}", *flags)

    def roll(self):
        self.began = time.time()

    def until(self, seconds):
        time.sleep(max(0.0, self.began + seconds - time.time()))

    def target(self, port=None, is_backup=False):
        """ffmpeg's options for sending to this origin, or to a link's `port`."""
        port, suffix = port or self.input_port, "-standby" * ("--standby-for" in self.flags)
        return {
            "rtmp": f"-f flv rtmp://127.0.0.1:{port}/live/{KEY}" + "-backup" * is_backup,
            "srt": f"-f mpegts srt://127.0.0.1:{port}?passphrase={KEY}{suffix}&linger=2"
            + "&streamid=live/backup" * is_backup,
            "udp": f"-f mpegts udp://127.0.0.1:{port}?pkt_size=1316",
        }[self.kind]

    def encode(self, name, file, target=None, start=0, **options):
        """An ffmpeg that sends a clip in real time, from the keyframe at `start` seconds."""
        words = (
            f"ffmpeg -nostdin -v warning -re {f'-ss {start}' if start else ''} -i {file} -map 0 -c copy -copypriorss 0"
            f" {target or self.target()}"
        )
        return self.box.spawn(f"{self.name}-{name}", words.split(), **options)

    def helper(self):
        """The process id of the origin's own ffmpeg."""
        return int(
            sp.run(["pgrep", "-P", str(self.origin.pid), "ffmpeg"], capture_output=True, check=True).stdout.split()[0]
        )

    def metrics(self, word):
        with urllib.request.urlopen(f"http://127.0.0.1:{self.dashboard}/metrics", timeout=3) as answer:
            return [it for it in answer.read().decode().splitlines() if word in it and it[0] != "#"]

    def warnings(self):
        return [it.split('"')[1] for it in self.metrics("swarmcast_warning{") if not it.endswith(" 0")]

    def export(self, name, *flags):
        """The file, and what `export` said."""
        file = self.box.path(f"{self.name}-{name}")
        return file, self.box.run("export", self.name, *flags, "--output", file, text=True).stderr.strip()


class Link:
    """A TCP path to an origin. `rate` is in bytes a second: 0 stalls it, and None is no limit. It loses nothing."""

    def __init__(self, to):
        self.to, self.port, self.rate = to, next(PORTS), None
        self.listener = socket.create_server(("127.0.0.1", self.port))
        background(self.accept)

    def accept(self):
        for _ in range(200):
            near, _ = self.listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", self.to))
            except OSError:
                near.close()
                continue
            for it in near, far:
                it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            background(self.carry, near, far, True)
            background(self.carry, far, near, False)

    def carry(self, source, sink, is_limited):
        try:
            due = 0.0
            while data := source.recv(1400):
                if is_limited and sandbox.wait_for(lambda: self.rate != 0, 120) and (rate := self.rate):
                    due = max(due, time.time() - 0.05) + len(data) / rate
                    time.sleep(max(0.0, due - time.time()))
                sink.sendall(data)
        except OSError:
            pass
        for it in source, sink:
            try:
                it.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


def pause(process_id, seconds):
    os.kill(process_id, signal.SIGSTOP)
    time.sleep(seconds)
    os.kill(process_id, signal.SIGCONT)


def begin():
    sandbox.seal()
    return sandbox.Sandbox(sys.argv[1], in_memory=True)


def gstreamer(show, name, file, is_backup=False, parser="h264parse"):
    """GStreamer, which sends an MP4 clip by SRT in real time."""
    sink = (
        f"srtsink sync=false uri=srt://127.0.0.1:{show.input_port} passphrase={KEY}"
        + " streamid=live/backup" * is_backup
    )
    words = f"""gst-launch-1.0 -q filesrc location={file} ! qtdemux name=d
        d.video_0 ! queue ! {parser} ! identity sync=true ! queue ! m.
        d.audio_0 ! queue ! aacparse ! identity sync=true ! queue ! m. mpegtsmux name=m alignment=7 ! {sink}"""
    return show.box.spawn(f"{show.name}-{name}", words.split())


def pair(box, name, source, *flags, between=lambda first: None):
    """An origin and its standby."""
    one, other = next(PORTS), next(PORTS)
    first = Show(box, f"{name}-first", source, "--standby", f"127.0.0.1:{other}", *flags, port=one)
    between(first)
    return first, Show(
        box,
        f"{name}-second",
        source,
        "--standby-for",
        f"127.0.0.1:{one}",
        "--key",
        f"{first.name}/key",
        *flags,
        port=other,
    )


def checksums(*files):
    return {it.checksum for file in files for it in pictures(file)}


def exported(show, name, *flags):
    """The pictures of an export, with those of any further files that it made, and what it said."""
    file, said = show.export(name, *flags)
    files = [file, *sorted(glob.glob(os.path.splitext(file)[0] + "-[0-9]*"))]
    return [it for each in files for it in pictures(each)], said
