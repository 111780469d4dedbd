"""The encoder, the origin and the viewers, each noting what passes between it and the outside."""

import os
import shutil
import signal
import subprocess
import threading
import time

FPS, PACKET, VIDEO_PID = 25, 188, 0x100
STALL_S = 3
# How long each sync of a slow disk takes, and which of them. They begin about half a minute in.
SLOW_SYNC_S, SLOW_SYNCS = 0.7, "200..230"


def in_background(work):
    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    return thread


def film(seconds, kbps=1900):
    """Noisy video, so that no stretch of it is like another, with a keyframe a second."""
    command = f"""ffmpeg -v error -f lavfi -i testsrc2=s=256x144:r={FPS},noise=alls=40:allf=t -t {seconds}
        -c:v libx264 -preset ultrafast -threads 4 -g {FPS} -b:v {kbps}k -maxrate {kbps}k -bufsize {kbps // 2}k -f mpegts -"""
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE).stdout


def write_all(pipe, data):
    """A signal can cut short a write that waits for room, as when the origin is paused."""
    while data:
        data = data[pipe.write(data) :]


def back_up(data, backup):
    """Copies a running origin's folder. The notes of how far it has got go first, so that they claim no more than is copied."""
    shutil.copytree(data, backup, ignore=shutil.ignore_patterns("log", "input", "*.new"))
    shutil.copytree(data, backup, ignore=shutil.ignore_patterns("*.ends", "*.new"), dirs_exist_ok=True)


class Encoder:
    """Hands each frame to the origin of the moment. Like a camera, it does not wait for one."""

    def __init__(self, tape):
        self.tape, self.pipe, self.frames = tape, None, []

    def roll(self, began):
        header = (0x4000 | VIDEO_PID).to_bytes(2, "big")
        starts = [at for at in range(0, len(self.tape), PACKET) if self.tape[at + 1 : at + 3] == header]
        edges = [0, *starts[1:], len(self.tape)]
        for number, (start, end) in enumerate(zip(edges, edges[1:])):
            time.sleep(max(0, began + number / FPS - time.time()))
            self.frames.append((start, time.time()))
            try:
                write_all(self.pipe, self.tape[start:end])
            except BrokenPipeError:
                pass
        self.pipe.close()


class Node:
    """A process on a host, which can be paused or cut off.

    Each has a session of its own. Linux divides a busy processor among sessions, so in one a whole audience would count as a single program.
    """

    def leave(self, fault):
        self.absences.append([time.time(), float("inf")])
        self.host.cut() if fault == "cut" else self.send_signal(signal.SIGSTOP)

    def come_back(self, fault):
        self.host.heal() if fault == "cut" else self.send_signal(signal.SIGCONT)
        self.absences[-1][1] = time.time()


class Origin(Node):
    """One life of the origin, under strace, which sees its writes and syncs and can stall them."""

    def __init__(self, program, host, cap_kbps, folder, disk, data=None, flags=()):
        self.program, self.disk, self.folder, self.killed = program, disk, folder, None
        self.host, self.data, self.absences = host, data or folder.parent / "data", []
        self.pinned = None
        folder.mkdir()
        strace = "strace -ff --seccomp-bpf -ttt -T -y -s 0 -e trace=write,writev,fsync,fdatasync".split()
        if disk == "stalling":
            strace += ["-e", f"inject=fdatasync:delay_enter={STALL_S}s:when=1+30"]
        if disk == "slow":
            strace += ["-e", f"inject=fdatasync:delay_enter={SLOW_SYNC_S}s:when={SLOW_SYNCS}"]
        noting_pid = ["sh", "-c", 'echo $$ > "$0"; exec "$@"', folder / "pid"]
        origin = [program, "origin", "--data", self.data, "--key", folder.parent / "key"]
        origin += ["--cap", f"{cap_kbps}kbit", "--listen", f"{host.address}:7350", *flags]
        self.started = time.time()
        self.process = subprocess.Popen(
            [*host.enter, *strace, "-o", folder / "trace", *noting_pid, *origin],
            stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=open(folder / "said", "w"), bufsize=0, start_new_session=True,
        )

    def send_signal(self, which):
        os.kill(int((self.folder / "pid").read_text()), which)

    def kill(self):
        self.killed = time.time()
        if self.process.poll() is None:
            self.send_signal(signal.SIGKILL)
        elif 0 < self.process.returncode < 128:  # It had stopped by itself, on saying why. A crash says nothing.
            self.killed = (self.folder / "said").stat().st_mtime
        self.keep_disk()

    def keep_disk(self):
        self.process.wait(30)
        shutil.copytree(self.data, self.folder / "disk", copy_function=shutil.copy)
        if self.pinned:
            shutil.copytree(self.pinned, self.folder / "disk/log", dirs_exist_ok=True)

    def pin_log(self):
        """Keeps the log for the record, by other names, though the origin trims it."""
        self.pinned = shutil.copytree(self.data / "log", self.data.with_name("pinned"), copy_function=os.link)


class Viewer(Node):
    """One `swarmcast watch`, whose player is us."""

    # Viewers mostly put out the same pieces, gigabytes in all, so equal ones are kept once.
    chunks = {}

    def __init__(self, program, host, link, folder, role, flags=()):
        self.program, self.host, self.folder, self.role, self.flags = program, host, folder, role, flags
        self.started, self.stopped, self.absences, self.reads = time.time(), None, [], []
        folder.mkdir()
        self.process = subprocess.Popen(
            [*host.enter, program, "watch", link, "--output", "-", "--events", folder / "events", *flags],
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=open(folder / "said", "w"), bufsize=0, start_new_session=True,
        )
        self.player = in_background(self.play)

    def play(self):
        while chunk := self.process.stdout.read(1 << 16):
            self.reads.append((time.time(), self.chunks.setdefault(chunk, chunk)))

    def stop(self, how):
        self.stopped = time.time()
        self.send_signal(how)

    def send_signal(self, which):
        self.process.send_signal(which)
