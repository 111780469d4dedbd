"""Faults on the way from the encoder to the origin's signature: its own ffmpeg, and input that it cannot carry."""

import bisect
import contextlib
import itertools
import os
import re
import signal
import socket
import subprocess
import time
from pathlib import Path

from actors import in_background
from attacks import require, understood

from . import drill
from .site import within

LADDER = "--ladder", "1Mbit,500kbit"
BITS, FPS, MAX_DELAY_S, MAX_FREEZE_S = 12, 25, 8, 5
# A second row shows the number times this. That tells a garbled picture from a sound one.
CHECK_FACTOR = 2731


def signal_transcoders(origin, number):
    """Returns how many there were."""
    pids = []
    for task in Path(f"/proc/{origin.process.pid}/task").iterdir():
        with contextlib.suppress(OSError):
            for pid in (task / "children").read_text().split():
                # The nft that holds the kernel's limit is a child too.
                if Path(f"/proc/{pid}/comm").read_text() == "ffmpeg\n":
                    os.kill(int(pid), number)
                    pids.append(pid)
    return len(pids)


@drill
def transcoder_crash(site):
    "The ffmpeg that makes the ladder is killed, as for want of memory. There is no standby."
    encoder = subprocess.Popen([*site.playback(), "-f", "mpegts", "-"], stdout=subprocess.PIPE)
    origin = site.origin(site.host(), *LADDER, stdin=encoder.stdout)
    viewer = site.viewer(origin.read("link"))
    understood(within(20, lambda: len(viewer.plays()) > 20), "nothing was played before the fault")
    began = time.time()
    understood(signal_transcoders(origin, signal.SIGKILL) == 1, "the origin had no ffmpeg to kill")
    time.sleep(15)
    freeze = viewer.longest_freeze(began)
    require(viewer.process.poll() is None, "the viewer was told that the broadcast had ended")
    require(freeze < MAX_FREEZE_S, f"nothing for {freeze:.1f} s")
    require("(ffmpeg_restarted)" in origin.said(), "the operator was not told")
    return f"nothing for {freeze:.1f} s"


class NumberedBroadcast:
    """Each frame shows its number and is sent by UDP, so it reaches the origin's machine at a known time."""

    def __init__(self, site, seconds):
        number = f"N*if(lt(Y,64),1,{CHECK_FACTOR})"
        bars = f"color=s={BITS * 32}x128:r={FPS},geq=lum='16+219*mod(floor({number}/pow(2,floor(X/32))),2)':cb=128:cr=128"
        encode = f"ffmpeg -v error -f lavfi -i {bars} -t {seconds} -c:v libx264 -preset veryfast -tune zerolatency -g {FPS} -f mpegts -"
        self.tape, self.sent, self.reads = subprocess.run(encode.split(), stdout=subprocess.PIPE, check=True).stdout, [], []
        self.origin = site.origin(site.host(), *LADDER, "--trust-input-network", source="udp://0.0.0.0:5000")
        watch = site.program, "watch", self.origin.read("link"), "--no-port-mapping", "--quality", "best", "--output", "-"
        self.viewer = subprocess.Popen([*site.host().enter, *watch], stdout=subprocess.PIPE, stderr=site.path("viewer.log").open("w"), bufsize=0)
        in_background(self.send), in_background(self.read)
        understood(within(20, lambda: self.reads and self.reads[-1][0] > self.reads[0][0] + 4), "nothing was shown before the fault")

    def send(self):
        starts = [at for at in range(0, len(self.tape), 188) if self.tape[at + 1 : at + 3] == b"\x41\0"]
        udp, began, edges = socket.socket(type=socket.SOCK_DGRAM), time.time(), [0, *starts[1:], len(self.tape)]
        for frame, (begin, end) in enumerate(zip(edges, edges[1:])):
            time.sleep(max(0, began + frame / FPS - time.time()))
            self.sent.append(time.time())
            for at in range(begin, end, 1316):
                udp.sendto(self.tape[at : min(end, at + 1316)], (self.origin.host.address, 5000))

    def read(self):
        while chunk := self.viewer.stdout.read(1 << 16):
            self.reads.append((time.time(), chunk))

    def shown(self):
        """When the viewer put each frame out, and how old it was.

        They are decoded afterwards, since a decoder holds the last frames before a gap. One that is
        garbled, as after a skip, is numbered by its timestamp, from the nearest that can be read.
        """
        reads = list(self.reads)
        decode = f"""ffmpeg -hide_banner -nostats -copyts -f mpegts -i - -vsync passthrough
            -vf showinfo,scale={BITS}:2:flags=area -pix_fmt gray -f rawvideo -"""
        decoded = subprocess.run(decode.split(), input=b"".join(chunk for _, chunk in reads), capture_output=True)
        places = [(float(pts), int(at)) for pts, at in re.findall(rb"pts_time:(\S+) +pos: *(\d+)", decoded.stderr)]
        understood(len(places) * 2 * BITS == len(decoded.stdout), "ffmpeg did not say where each frame was")
        rows = [sum((level > 128) << bit for bit, level in enumerate(decoded.stdout[at : at + BITS])) for at in range(0, len(decoded.stdout), BITS)]
        legible = {nth: frame for nth, (frame, check) in enumerate(zip(rows[::2], rows[1::2])) if check == frame * CHECK_FACTOR % 2**BITS}
        ends, shown = list(itertools.accumulate(len(chunk) for _, chunk in reads)), []
        for nth, (pts, place) in enumerate(places):
            nearest = min(legible, key=lambda it: abs(it - nth))
            frame, at = legible[nearest] + round((pts - places[nearest][0]) * FPS), reads[bisect.bisect(ends, place)][0]
            shown.append((at, at - self.sent[frame]))
        return shown

    def judge(self):
        """Call it as the fault ends."""
        ended = time.time()
        time.sleep(10)
        shown = self.shown()
        ages = sorted(age for _, age in shown)
        late, fresh = sum(age > MAX_DELAY_S for age in ages), sum(at > ended and age < MAX_DELAY_S for at, age in shown)
        require(late == 0, f"{late} frames were shown over {MAX_DELAY_S} s after they came, the oldest {ages[-1]:.1f} s")
        require(fresh > 4 * FPS, f"only {fresh} frames were shown in the 10 s after the fault")
        require("(backlog_dropped)" in self.origin.said(), "the operator was not told")
        return f"the oldest of {len(ages)} frames was {ages[-1]:.1f} s old, and {fresh} were shown in the 10 s after the fault"


@drill
def ladder_paused(site):
    "An origin that makes a ladder is paused for 15 s, with its ffmpeg, while video goes on arriving."
    broadcast = NumberedBroadcast(site, 60)
    broadcast.origin.process.send_signal(signal.SIGSTOP)
    understood(signal_transcoders(broadcast.origin, signal.SIGSTOP), "the origin had no ffmpeg to pause")
    time.sleep(15)
    signal_transcoders(broadcast.origin, signal.SIGCONT)
    broadcast.origin.process.send_signal(signal.SIGCONT)
    return broadcast.judge()


@drill
def ladder_starved(site):
    "For 20 s, any ffmpeg of the origin's may run for only 5 ms in each second."
    broadcast = NumberedBroadcast(site, 60)
    began, stops = time.time(), 0
    for _ in range(20):
        for _ in range(50):
            stops += signal_transcoders(broadcast.origin, signal.SIGSTOP)
            time.sleep(0.02)
        signal_transcoders(broadcast.origin, signal.SIGCONT)
        time.sleep(0.005)
    understood(stops and sum(at > began for at, _ in broadcast.shown()) < 15 * FPS, "ffmpeg kept up")
    return broadcast.judge()


def play_file(site, name, options):
    """Starts an origin on a file that is made with these options, and gives it time to warn."""
    camera = "ffmpeg -v error -f lavfi -i testsrc2=160x90:25 -f lavfi -i sine -t 20"
    subprocess.run([*camera.split(), *options.split(), site.folder / name], check=True, stderr=subprocess.DEVNULL)
    flags = "--data", site.path("data"), "--cap", "12Mbit", "--input", site.folder / name
    origin = site.start(site.host(), site.program, "origin", *flags)
    within(10, lambda: "Warning" in origin.said() or origin.process.poll() is not None)
    return origin


@drill
def av1_input(site):
    "AV1, which MPEG-TS loses, comes in an MP4 file and then in MPEG-TS itself."
    for name, expected in ("av1.mp4", "(video in av1) cannot be carried"), ("av1.ts", "(no_picture)"):
        origin = play_file(site, name, "-c:v libsvtav1 -preset 12 -g 50 -c:a aac")
        understood("Watch with" in origin.said() or "av1" in origin.said(), f"the origin did not read the file: {origin.said()}")
        require(expected in origin.said(), f"{name} was broadcast with no picture and no warning")
    return "the first is refused, and the second is warned of"


@drill
def dropped_track(site):
    "A file has a second camera angle, which is not broadcast."
    origin = play_file(site, "angles.mkv", "-map 0 -map 0 -map 1 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 50 -c:a aac")
    understood("live:" in origin.said() or "Warning" in origin.said(), f"the file was not broadcast: {origin.said()}")
    require("(dropped_track)" in origin.said() and "track 1" in origin.said(), "the track was dropped with no warning")
    return "the warning names it"
