"""Shared by the scripts beside it: real footage in which every picture and frame of sound is unique, origins, and
feeds.

Importing it seals the network. Run the scripts as root, from the root of a checkout. KEEP=FOLDER saves what a run
wrote.
"""

import atexit
import itertools
import os
import queue
import shutil
import signal
import socket
import subprocess as sp
import sys
import threading
import time

sys.path.insert(1, os.path.abspath("audit/cases"))
from sandbox import Sandbox, failed, seal, verdict, wait_for  # noqa: F401

seal()
BOX = Sandbox(sys.argv[1], in_memory=True)
path, said, run, FPS, KEY, PORTS = BOX.path, BOX.said, BOX.run, 25, "0123456789abcdef", itertools.count(7400, 10)


def ffmpeg(arguments):
    return sp.run(
        ["ffmpeg", "-v", "quiet", "-y", *arguments.split()],
        cwd=BOX.folder,
        stdin=sp.DEVNULL,
        capture_output=True,
        text=True,
    ).stdout


def footage(name, seconds, kbit=400, seed=1, more=""):
    """H.264 at a constant rate with a keyframe every 2 s, and noise in AAC. Another `seed` is another film."""
    ffmpeg(
        f"-f lavfi -i testsrc2=s=256x144:r={FPS},hue=h={seed * 40} -f lavfi -i anoisesrc=seed={seed}:a=0.2 -t {seconds}"
        f" -c:v libx264 "
        f"-preset superfast -g 50 -sc_threshold 0 -b:v {kbit}k -maxrate {kbit}k -bufsize {kbit}k -nal-hrd cbr -c:a aac"
        f" -aac_coder fast -b:a 96k {more} {name}"
    )
    return name


def sums(name, options):
    rows = [
        it.replace(" ", "").split(",")
        for it in ffmpeg(f"-copyts -i {name} {options} -f framemd5 -").splitlines()
        if it[0] != "#"
    ]
    return [row[5] for row in rows]


def pictures(name):
    """A checksum of each decoded picture."""
    return sums(name, "-map 0:v:0 -fps_mode passthrough -autoscale 0")


def sounds(name):
    """A checksum of each coded frame of sound."""
    return sums(name, "-map 0:a:0 -c copy -bsf:a aac_adtstoasc")


class Film:
    """Numbers what is in an export by its place in the footage, of which there may be several encodings. -1 is a
    damaged frame."""

    def __init__(self, *names):
        self.places = {
            read: {it: nth for name in names for nth, it in enumerate(read(name))} for read in (pictures, sounds)
        }

    def pictures(self, name):
        return [self.places[pictures].get(it, -1) for it in pictures(name)]

    def sounds(self, name):
        return [self.places[sounds].get(it, -1) for it in sounds(name)]


def runs(numbers):
    """[0, 1, 2, -1, -1, 7, 8] as "0-2 ?x2 7-8"."""
    out = []
    for _, group in itertools.groupby(enumerate(numbers), lambda it: None if it[1] < 0 else it[1] - it[0]):
        group = [it for _, it in group]
        out.append(f"?x{len(group)}" if group[0] < 0 else f"{group[0]}-{group[-1]}")
    return " ".join(out[:40] + ["..."] * (len(out) > 40)) or "none"


def repeats(numbers):
    known = [it for it in numbers if it >= 0]
    return len(known) - len(set(known))


def frames_of(name):
    """A file of MPEG-TS, cut before each picture and the tables that precede it."""
    data, cuts, tables = open(path(name), "rb").read(), [], None
    for at in range(0, len(data), 188):
        pid = (data[at + 1] & 31) << 8 | data[at + 2]
        if pid == 0x100 and data[at + 1] & 64:
            cuts.append(at if tables is None else tables)
        tables = (at if tables is None else tables) if pid in (0, 0x11, 0x1000) else None
    return [data[a:b] for a, b in zip(cuts, cuts[1:] + [len(data)], strict=False)]


class Origin:
    """An origin on the data folder `name`. What it is given goes to its standard input, or else by UDP to the port
    `udp`."""

    def __init__(self, name, *flags, port=None, udp=None, **options):
        self.name, self.port, self.udp = name, port or next(PORTS), udp
        self.flags = [
            "--listen",
            f"127.0.0.1:{self.port}",
            "--dashboard",
            f"127.0.0.1:{self.port + 5}",
            "--cap",
            "100Mbit",
            *flags,
        ]
        self.flags += ["--input", f"udp://127.0.0.1:{udp}"] if udp else []
        self.start(**options)

    def start(self, **options):
        self.process, self.link = BOX.origin(self.name, *self.flags, **options)
        self.queue = queue.Queue()
        threading.Thread(target=self._write, args=(self.queue, self.process), daemon=True).start()

    def _write(self, waiting, process):
        out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        try:
            while (data := waiting.get()) is not None:
                for at in range(0, len(data), 1316) if self.udp else ():
                    out.sendto(data[at : at + 1316], ("127.0.0.1", self.udp))
                data = memoryview(b"" if self.udp else data)
                while data:
                    data = data[process.stdin.write(data) :]
            process.stdin.close()
        except OSError:
            pass

    def give(self, data):
        self.queue.put(data)

    def end(self, seconds=60):
        """Ends its pipe, and waits for it to exit."""
        self.queue.put(None)
        return self.process.wait(seconds)

    def signal(self, number):
        if self.process.poll() is None:
            os.kill(self.process.pid, number)

    def stop(self):
        self.signal(signal.SIGTERM)
        return self.process.wait(30)

    def kill(self):
        BOX.stop(self.process)


def pair(tag, flags=((), ()), udp=(None, None)):
    """An origin and its standby, on the folders TAG-a and TAG-b."""
    ports = next(PORTS), next(PORTS)
    a = Origin(f"{tag}-a", "--standby", f"127.0.0.1:{ports[1]}", *flags[0], port=ports[0], udp=udp[0])
    os.makedirs(path(f"{tag}-b"), exist_ok=True)
    shutil.copy2(path(f"{tag}-a/key"), path(f"{tag}-b/key"))
    return a, Origin(f"{tag}-b", "--standby-for", f"127.0.0.1:{ports[0]}", *flags[1], port=ports[1], udp=udp[1])


class Clock:
    def __init__(self):
        self.began = time.time()

    def until(self, seconds):
        time.sleep(max(0, self.began + seconds - time.time()))

    def at(self, seconds, action):
        thread = threading.Thread(target=lambda: (self.until(seconds), action()), daemon=True)
        thread.start()
        return thread

    def feed(self, origin, frames, lost=()):
        """Gives an origin the frames in real time, but for those whose numbers are `lost`."""

        def work():
            for nth, frame in enumerate(frames):
                self.until(nth / FPS)
                nth in lost or origin.give(frame)

        return self.at(0, work)


def export(output, *arguments):
    """Returns its status, and what it said."""
    done = run("export", *arguments, "--output", output, text=True)
    return done.returncode, " | ".join(done.stderr.splitlines())


def own_input(name):
    """A folder with only the input that this origin saved itself, and none that it copied from the other."""
    os.makedirs(view := path(f"{name}.own"))
    for it in ("link", "input", "input.ends"):
        os.symlink(path(f"{name}/{it}"), f"{view}/{it}")
    return view


def files_of(output):
    """All the files of an export, in order, but for those of reserves."""
    stem, extension = os.path.splitext(output)
    later = (f"{stem}-{nth}{extension}" for nth in itertools.count(2))
    return [output, *itertools.takewhile(lambda it: os.path.exists(path(it)), later)]


def verify(name):
    done = run("verify", name, text=True)
    return done.returncode, " | ".join((done.stdout + done.stderr).splitlines())


def files(name, folder):
    return sorted(
        path(f"{name}/{folder}/{it}") for it in os.listdir(path(f"{name}/{folder}")) if it[-4:] in (".seg", ".rec")
    )


def megabytes(name, *folders):
    total = 0
    for file in (it for folder in folders or ("log", "input") for it in files(name, folder)):
        try:
            total += os.path.getsize(file)
        except FileNotFoundError:
            pass
    return total / 1e6


def small_disk(name, megabytes):
    os.makedirs(path(name), exist_ok=True)
    sp.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes * 10**6}", "tmpfs", path(name)], check=True)


def real_disk(name, megabytes):
    """ext4 in an image, which can be frozen. The origin's messages go elsewhere."""
    os.makedirs(path(name), exist_ok=True)
    sp.run(["mkfs.ext4", "-q", "-m0", path(name + ".img"), f"{megabytes}M"], check=True, capture_output=True)
    sp.run(["mount", "-o", "loop", path(name + ".img"), path(name)], check=True)
    atexit.register(lambda: os.path.ismount(path(name)) and sp.run(["fsfreeze", "-u", path(name)], capture_output=True))


def freeze(name, is_frozen):
    assert os.path.ismount(path(name))
    sp.run(["fsfreeze", "-f" if is_frozen else "-u", path(name)], check=True)


class Relay:
    """An ffmpeg that copies a feed into an origin's pipe, as video.md advises for a feed that must be called. It is
    given the feed by UDP, less one datagram of each frame whose number is in `harmed`."""

    def __init__(self, origin, harmed=()):
        self.origin, self.harmed, self.port, self.count = origin, harmed, next(PORTS), itertools.count()
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

    def start(self):
        argv = (
            f"ffmpeg -v warning -analyzeduration 3000000 -i udp://127.0.0.1:{self.port} -map 0 -c copy -f mpegts -"
        ).split()
        self.process = BOX.spawn(self.origin.name + "-relay", argv, stdout=self.origin.process.stdin)

    def give(self, frame):
        is_harmed = next(self.count) in self.harmed
        for at in range(0, len(frame), 1316):
            if not (is_harmed and at == 1316):
                self.socket.sendto(frame[at : at + 1316], ("127.0.0.1", self.port))


def wrong_clock(seconds):
    """Options for `Origin.start`, for a process whose calendar is so far ahead."""
    return {"wrap": ("faketime", "-f", f"{seconds:+.0f}s"), "env": {"FAKETIME_DONT_FAKE_MONOTONIC": "1"}}
