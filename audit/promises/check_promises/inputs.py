"""Runs for what comes in: how it is recorded, how it is dated, and who may send it."""

import bisect
import contextlib
import fcntl
import itertools
import json
import os
import signal
import socket
import subprocess as sp
import sys
import threading
import time
from pathlib import Path

from commands import command, in_background
from further import name_hosts
from judge import ages, decoded, frame_of, moved_within, plays, resumed_within, told, went
from runs import DECLARED, QUIET, USUAL, capped, pair, run
from stage import FPS, WORK, Host, Stage, sh

JSON_LOG = "--log-format", "json"
PICTURE, SOUND = 0x100, 0x101


def cut(video, first, end):
    return video.bytes[video.starts[first] : video.starts[end]]


def packets(data, *tracks):
    every = (data[at : at + 188] for at in range(0, len(data) - 187, 188))
    return [it for it in every if (it[1] & 31) << 8 | it[2] in tracks]


def stretches(video, data):
    """The stretches of the input that make up some MPEG-TS, as (first frame, end), by each byte of picture and sound.

    Part of a frame counts as a fraction. A packet that is not the input's ends the list with (-1, -1).
    """
    source, starts = [], [0]
    for frame in range(len(video.starts) - 1):
        source += packets(cut(video, frame, frame + 1), PICTURE, SOUND)
        starts.append(len(source))
    places, found = {packet: at for at, packet in enumerate(source)}, []

    def frame_at(at):
        frame = bisect.bisect(starts, at) - 1
        return frame if at == starts[frame] else frame + (at - starts[frame]) / (starts[frame + 1] - starts[frame])

    foreign = []
    for packet in packets(data, PICTURE, SOUND):
        if found and source[found[-1][1] : found[-1][1] + 1] == [packet]:
            found[-1][1] += 1
        elif packet in places:
            found.append([places[packet], places[packet] + 1])
        else:
            foreign = [(-1, -1)]
            break
    return [(round(frame_at(first), 3), round(frame_at(end), 3)) for first, end in found] + foreign


def export(s, *args):
    """What `export` writes, or nothing if it fails."""
    done = sp.run([s.binary, "export", *args], cwd=WORK, capture_output=True, timeout=60)
    return b"" if done.returncode else done.stdout


def warnings(server, code, event="warning"):
    lines = [(at, json.loads(text)) for at, text in server.said if text.startswith("{")]
    return [at for at, line in lines if (line["event"], line.get("code")) == (event, code)]


def end_broadcast(s, *origins):
    s.until(s.length + 0.5)
    for origin in origins:
        origin.pipes[0].close()
    s.wait_for(lambda: all(it.ended for it in origins), 25)


@run
def recorded_match(binary, seed):
    """Each origin is killed in turn and returns, and then a disk hangs. Either folder must give the whole match."""
    s = Stage(binary, seed, [(30, USUAL), (10, QUIET), (56, USUAL)])
    a, b, homes = s.server_host(1), s.server_host(2), s.make_homes(40, "home")
    first, second = pair(s, a, b, 20000, *DECLARED)
    s.join(homes, 3, 6)
    s.churn(homes, 12, 82)
    asked = s.until(16)
    standing_by = export(s, "b")
    killed = s.until(22 + s.random.uniform(0, 2))
    s.kill(first)
    s.until(32)
    first = s.origin(a, 20000, *DECLARED, "--standby", f"{b.ip}:7350")
    killed_too = s.until(48 + s.random.uniform(0, 2))
    s.kill(second)
    s.until(56)
    second = s.origin(b, 20000, *DECLARED, "--standby-for", f"{a.ip}:7350", data="b")
    hung = s.until(72 + s.random.uniform(0, 2))
    s.flag(first, "stall")
    s.until(82)
    s.flag(first, "stall", False)
    end_broadcast(s, first, second)
    r = capped(s.finish(), 20000, a, b)

    video, frames = s.videos[0], round(s.length * FPS)
    joined = [stretches(video, export(s, *order)) for order in ("ab", "ba")]
    alone = [stretches(video, export(s, folder)) for folder in "ab"]
    early = stretches(video, standing_by)
    clip = stretches(video, export(s, "a", "b", "--from", "19s", "--for", "40s"))
    has_early = len(early) == 1 and early[0][0] == 0 and early[0][1] >= (asked - 0.5) * FPS
    verified = [command(s, a, "verify", f"{WORK}/{folder}")[0] for folder in "ab"]
    takeovers = [(at - 2, at + 5) for at in (killed, killed_too, hung)]
    return r, [
        ("P131", has_early, f"after {asked:.0f} s of standing by, the running standby's folder gave frames {early}"),
        (
            "P131 P134 P4550",
            alone == [[(0, frames)]] * 2,
            f"killed at {killed:.2f} and {killed_too:.2f} s, each alone gave {alone}",
        ),
        ("P132", joined == [[(0, frames)]] * 2, f"of {frames} frames, the two folders in each order gave {joined}"),
        ("P133", clip == [(18 * FPS, 60 * FPS)], f"--from 19s --for 40s, over both kills, gave frames {clip}"),
        ("P69 P72", verified == [0, 0], f"verify exited with {verified}"),
        *decoded(r, r.lives, 0, 1e9, takeovers, who="viewers, outside 2 s before to 5 s after each takeover,"),
    ]


def keep_short_log(s, folder):
    """Saves each segment of a log for the record, before the origin trims it."""
    places = {}
    while not s.over:
        for path in sorted(folder.glob("*.seg"))[-3:]:
            with contextlib.suppress(FileNotFoundError):
                content = path.read_bytes()
                if (path, content[:100]) not in places:
                    s.kept.append(places.setdefault((path, content[:100]), [str(path), content]))
                places[path, content[:100]][1] = content
        time.sleep(0.1)


@run
def full_disk(binary, seed):
    """The recording fills its disk, and the origin is killed there. Room is made, and another program takes it all."""
    s = Stage(binary, seed, [(110, USUAL)])
    a, homes, video = s.server_host(1), s.make_homes(20, "home", nats="open cone"), s.videos[0]
    sh(f"mkdir {WORK}/a; mount -t tmpfs -o size=16m none {WORK}/a")
    # A file is not saved as input, so the oldest part of the log is the only copy of this rehearsal.
    Path(WORK, "rehearsal.ts").write_bytes(cut(video, 0, 4 * FPS))
    rehearsal = "--listen", f"{a.ip}:7350", "--cap", "20Mbit", "--input", f"{WORK}/rehearsal.ts"
    assert command(s, a, "origin", "--data", f"{WORK}/a", *rehearsal)[0] == 0
    origin = s.origin(a, 20000, *DECLARED, *JSON_LOG)
    threading.Thread(target=keep_short_log, args=(s, Path(WORK, "a/log")), daemon=True).start()
    s.join(homes, 2, 4)
    s.churn(homes, 10, 96)
    s.until(60)
    when_full = export(s, "a")
    killed = s.until(64)
    s.kill(origin)
    s.origin(a, 20000, *DECLARED, *JSON_LOG)
    back, freed = s.now(), s.until(82)
    sh(f"mount -o remount,size=64m {WORK}/a")
    taken = s.until(96)
    sh(f"cat /dev/zero > {WORK}/a/filler 2>/dev/null || true")
    s.until(110)
    r = capped(s.finish(), 20000, a)

    filling, stopped = (min(warnings(r.servers[0], it), default=1e9) for it in ("disk_filling", "not_recording"))
    again = warnings(r.servers[1], "not_recording")
    is_told = filling < stopped < 60 and any(at < freed for at in again) and any(at > taken for at in again)
    before, after = stretches(video, when_full), stretches(video, export(s, "a"))
    # A warning comes once it has been true for 3 s.
    is_kept = (
        len(before) > 1
        and (before[0], before[1][0]) == ((0, 4 * FPS), 0)
        and before[1][1] >= (stopped - 5.5) * FPS
        and after[:2] == before[:2]
    )
    has_resumed = any(first <= (freed + 5) * FPS and end >= (taken - 1) * FPS for first, end in after)
    verified = command(s, a, "verify", f"{WORK}/a")
    return r, [
        ("P135", is_kept, f"with the disk just full, export gave frames {before}, and at the end {after}"),
        ("P136", bool(told(r.servers[0], r"room to record for about \d", hi=1)), "it said how long its disk lasts"),
        ("P136 P137", is_told, f"disk_filling at {filling:.0f} s; not_recording at {[*map(round, [stopped, *again])]}"),
        ("P137", has_resumed, f"with room from {freed:.0f} to {taken:.0f} s, it recorded frames {after[2:]}"),
        moved_within("P137", r, r.lives, min(stopped, 56) - 5, 2, "the recording filled the disk"),
        moved_within("P137", r, r.lives, taken, 2, "another program filled the disk"),
        resumed_within("P37 P137", r, r.lives, killed, back, 5, "after a restart on the full disk"),
        *decoded(r, r.lives, 0, 1e9, [(killed - 8, back + 5)], promise="P3 P137", who="viewers, outside the restart,"),
        ("P69", verified[0] == 0, f"verify then exited with {verified[0]}: {verified[1][-150:]!r}"),
    ]


class EncoderLink:
    """Stands between the feed and an origin's pipe. It passes `kbit` a second, and queues the rest."""

    AMPLE = 100_000

    def __init__(self, origin):
        self.kbit = self.AMPLE
        source, sink = os.pipe()
        os.set_blocking(sink, False)
        threading.Thread(target=self.carry, args=(source, origin.pipes[0]), daemon=True).start()
        origin.pipes[0] = open(sink, "wb", buffering=0)
        fcntl.fcntl(sink, fcntl.F_SETPIPE_SZ, 1 << 20)

    def carry(self, source, pipe):
        os.set_blocking(pipe.fileno(), True)
        free_at = 0
        with pipe, contextlib.suppress(BrokenPipeError):
            while data := os.read(source, 8192):
                while not (kbit := self.kbit):
                    time.sleep(0.01)
                pipe.write(data)
                free_at = max(free_at, time.time() - 0.05) + len(data) / (125 * kbit)
                time.sleep(max(0, free_at - time.time()))


@run
def late_encoder(binary, seed):
    """The encoder's link stalls for 14 s and catches up. Later it is too thin, and the origin is paused meanwhile."""
    s = Stage(binary, seed, [(106, USUAL)])
    a, outside, homes = s.server_host(1), Host(6), s.make_homes(20, "home", nats="open cone")
    origin, checks = s.origin(a, 20000, *DECLARED, *JSON_LOG), {}
    link = EncoderLink(origin)
    s.join(homes, 2, 4)
    s.churn(homes, 10, 92)
    # Forgeries are made from a hundred generations that were played before it.
    stalled = 18 + s.random.uniform(0, 2)
    for at, kbit in (stalled, 0), (stalled + 14, 2 * USUAL), (48, link.AMPLE), (54, USUAL // 2), (84, link.AMPLE):
        s.at(at, setattr, link, "kbit", kbit)
    s.at(60, origin.process.send_signal, signal.SIGSTOP)
    s.at(62, origin.process.send_signal, signal.SIGCONT)
    s.until(72)
    in_background(checks, "thin", command, s, outside, "check", s.link, "--json")
    lag = (s.until(78) - 54) / 2
    shown, ready = s.metrics(a).get("input_lag_seconds", 0), s.get(a, "/readyz")[0]
    end_broadcast(s, origin)
    r = capped(s.finish(), 20000, a)

    oldest = max(age for age, *_ in ages(r, r.lives))
    lagged = {it.number for it in r.log if it.synced - it.went > 1}
    errors = sorted(
        came - went(r, *where) - event["delay_ms"] / 1000
        for life in r.lives
        for event, where, came in plays(life)
        if where and event["generation"] in lagged
    )
    error = errors[len(errors) // 2] if errors else 0
    warned = [round(at) for at in warnings(r.servers[0], "input_lag")]
    cleared = warnings(r.servers[0], "input_lag", "cleared")
    is_warned = bool(warned) and stalled < warned[0] < stalled + 20
    still_stands = sum(at < 78 for at in warned) > sum(at < 78 for at in cleared)
    status, report, _ = checks["thin"]
    failed = [it["detail"] for it in json.loads(report.splitlines()[0])["checks"] if it["outcome"] == "failed"]
    recorded = stretches(s.videos[0], export(s, "a"))
    return r, [
        ("P139", oldest <= 8, f"with the input up to 15 s late, the oldest play was {oldest:.2f} s old"),
        ("P139", recorded == [(0, s.length * FPS)], f"of {s.length * FPS:.0f} frames, export gave {recorded}"),
        ("P140", error < 0.5 if errors else None, f"{len(errors)} plays of late input left out {error:.1f} s of it"),
        ("P12", error < 0.05 if errors else None, f"their reported delay was under the truth by {error:.3f} s"),
        ("P140", is_warned and still_stands, f"input_lag was warned of at {warned} s"),
        ("P140", abs(shown - lag) < 2 and ready == 503, f"at a lag of {lag:.0f} s: metrics {shown}, /readyz {ready}"),
        ("P140", status == 1 and any("late" in it for it in failed), f"check exited with {status}: {failed[:1]}"),
        *decoded(r, r.lives, 89, promise="P141", who="viewers, from 5 s after the pipe caught up,")[:1],
    ]


@run
def restarted_file(binary, seed):
    """An origin that plays a file is killed, and later stopped for 6 s. Each time the same command starts it again."""
    s = Stage(binary, seed, [(80, USUAL)])
    a, homes = s.server_host(1), s.make_homes(20, "home", nats="open cone")
    Path(WORK, "match.ts").write_bytes(s.videos[0].bytes)

    def start():
        origin = s.origin(a, 20000, *DECLARED, "--input", f"{WORK}/match.ts")
        origin.muted.add(0)
        return origin

    # Our schedule begins before the origin's, so no age errs young, and no frame is synced before we count it as made.
    s.until(0.1)
    origin, outages = start(), []
    s.join(homes, 2, 4)
    s.churn(homes, 10, 66)
    for at, how, seconds in (20, signal.SIGKILL, 0.5), (46, signal.SIGTERM, 6):
        down = s.until(at + s.random.uniform(0, 2))
        s.kill(origin, how)
        s.until(down + seconds)
        origin = start()
        outages.append((down, s.now()))
    s.until(s.length)
    s.wait_for(lambda: origin.process.poll() is not None, 25)
    r = capped(s.finish(), 20000, a)
    r.feed_lag = min(it.synced - it.went for it in r.log if it.length and it.synced < outages[0][0])

    behind = [age for age, *_ in ages(r, r.lives)]
    last = max(frame_of(r, 0, it.runs[-1][3]) for it in r.lives if it.runs)
    code = r.servers[-1].code
    return r, [
        ("P142", 0 <= min(behind) <= max(behind) <= 8, f"plays were {min(behind):.1f} to {max(behind):.1f} s behind"),
        ("P13 P142", (code, last) == (0, s.length * FPS), f"it played to frame {last}, and exited with {code}"),
        *(resumed_within("P37 P142", r, r.lives, *it, 5, f"after the restart at {it[1]:.0f} s") for it in outages),
    ]


@run
def two_encoders(binary, seed):
    """Each origin has its own encoder, with unlike settings, and the standby's is 4 s behind. The origin is killed."""
    # The video's second half stands for what the second encoder makes of the first half's moments.
    frames, lag = 60 * FPS, 4
    s = Stage(binary, seed, [(60, USUAL), (60, 1500)])
    a, b, homes = s.server_host(1), s.server_host(2), s.make_homes(20, "home", nats="open cone")
    first, second = pair(s, a, b, 20000, *DECLARED, *["--max-feed-lag", "8"] * (seed % 2 == 0))
    second.behind = lag * FPS - frames
    second.muted.add(0)
    s.at(lag + 1, second.muted.clear)
    s.join(homes, 3, 4)
    s.churn(homes, 10, 46)
    killed = s.until(26 + s.random.uniform(0, 2))
    s.kill(first)
    s.until(58)
    s.over = True
    time.sleep(0.2)
    s.went += [frame / FPS for frame in range(len(s.went), frames)]
    # A delay that is there from an encoder's first frame is not counted (P139).
    s.went += [lag + frame / FPS for frame in range(frames)]
    r = capped(s.finish(), 20000, a, b)

    steps = [
        (frame_of(r, 0, after[2]) - frames - frame_of(r, 0, before[3])) / FPS
        for life in r.lives
        for before, after in itertools.pairwise(life.runs)
        if before[2] < r.starts[0][frames] <= after[2]
    ]
    least, most = min(steps, default=-1), max(steps, default=-1)
    return r, [
        ("P10 P143", least >= 0, f"{len(steps)} viewers changed encoder, and stepped on by {least} to {most} s"),
        moved_within("P143", r, r.lives, killed, 8 + 3.5, "a takeover that may skip 8 s", 16),
    ]


def pictures(video):
    """Each frame's coded slice, which is the same in any container."""
    for frame in range(len(video.starts) - 1):
        parts = packets(cut(video, frame, frame + 1), PICTURE)
        yield b"".join(it[5 + it[4] if it[3] & 0x20 else 4 :] for it in parts).rpartition(b"\0\0\1")[2]


def frames_in(data, slices):
    """The numbers of the frames that an MP4 holds whole, in its order, and as often as it holds them."""
    found = []
    for frame, picture in enumerate(slices):
        at = -1
        while (at := data.find(picture, at + 1)) >= 0:
            found.append((at, frame))
    return [frame for _, frame in sorted(found)]


def overhear(host):
    """A list that grows by each packet that a host sends or gets."""
    wire, heard = socket.socket(socket.AF_PACKET, socket.SOCK_RAW), []
    wire.bind((host.port, 3))

    def listen():
        while True:
            heard.append(wire.recv(1 << 16))

    threading.Thread(target=listen, daemon=True).start()
    return heard


@run
def rtmps(binary, seed):
    """An encoder that verifies the origin publishes by RTMPS, before and after a kill. Three others must not get in."""
    s = Stage(binary, seed, [(44, QUIET)], loss=0)
    a, studio, key, video = Host(1), Host(2), "a-key-for-this-run", s.videos[0]
    name_hosts(live=a)
    for name in "live", "other":
        sh(
            "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=live.test -addext subjectAltName=DNS:live.test "
            f"-keyout {WORK}/{name}.key -out {WORK}/{name}.pem 2>/dev/null"
        )
    heard = overhear(studio)

    def start():
        origin = s.serve(
            a, "origin", "origin", "--data", f"{WORK}/a", "--listen", f"{a.ip}:7350", "--cap", "12Mbit",
            "--input", "rtmps://0.0.0.0:1935", "--input-key", key, "--advertise", "live.test",
            "--tls-cert", f"{WORK}/live.pem", "--tls-key", f"{WORK}/live.key",
        )  # fmt: skip
        assert s.wait_for(lambda: s.has_said(origin, "Watch with"), 10), origin.said
        return origin

    def publish(first, end, url=f"rtmps://live.test:1935/live/{key}", trusts="live"):
        """Sends those seconds of the video, and returns ffmpeg's exit status."""
        Path(WORK, "part.ts").write_bytes(cut(video, first * FPS, end * FPS))
        verify = f"-tls_verify 1 -ca_file {WORK}/{trusts}.pem" * url.startswith("rtmps")
        line = f"ffmpeg -v error -re -i {WORK}/part.ts -c copy -f flv {verify} {url}"
        return s.spawn(studio, "encoder", line.split()).process.wait(60)

    origin = start()
    for n, home in enumerate(s.make_homes(8, "home", (2000, 8000), "open cone")):
        watch = "watch", f"{WORK}/a/link", "--no-port-mapping", "--output", f"{WORK}/{n}.mp4"
        s.spawn(home.host, f"v{n}", [s.binary, *watch])
    refused = [
        publish(40, 44, "rtmps://live.test:1935/live/not-the-key-of-this-run"),
        publish(40, 44, f"rtmp://live.test:1935/live/{key}"),
        publish(40, 44, trusts="other"),
    ]
    accepted = [publish(0, 20)]
    time.sleep(3)
    s.kill(origin)
    start()
    accepted.append(publish(20, 40))
    time.sleep(8)

    slices, wire = list(pictures(video)), b"".join(heard)
    recorded = frames_in(export(s, "a", "--format", "mp4"), slices)
    played = [frames_in(Path(WORK, f"{n}.mp4").read_bytes(), slices) for n in range(8)]
    # Viewers have 5 s, and then until a keyframe, to find each run of the origin.
    due, sent = {*range(6 * FPS, 20 * FPS), *range(26 * FPS, 40 * FPS)}, range(40 * FPS)
    is_played = all(it == sorted(set(it)) and due <= set(it) <= set(sent) for it in played)
    legible = wire.count(key.encode()) + sum(it[-24:] in wire for it in slices[::10])
    is_hidden = not legible if len(wire) > video.starts[20 * FPS] else None
    return None, [
        ("P144", accepted == [0, 0] and recorded == list(sent), f"{len(recorded)} of {len(sent)} frames were recorded"),
        ("P144", is_played, f"viewers played {[len(it) for it in played]} of them"),
        ("P144", is_hidden, f"the key or a picture showed {legible} times in {len(wire)} bytes on the encoder's link"),
        ("P83 P144", all(refused), f"with a wrong key, plain RTMP and another authority, ffmpeg exited with {refused}"),
    ]


@run
def unsafe_inputs(binary, seed):
    """Plain RTMP beyond loopback, and an HLS input with no tickets, each with and without the flag that allows it."""
    s, host, numbers = Stage(binary, seed, [(2, QUIET)]), Host(1), itertools.count()
    os.mkdir(site := f"{WORK}/site")
    Path(site, "0.ts").write_bytes(s.videos[0].bytes)
    Path(site, "live.m3u8").write_text("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n0.ts\n")
    s.spawn(host, "site", [sys.executable, "-m", "http.server", "-b", "127.0.0.1", "-d", site, "8000"])
    assert s.wait_for(lambda: s.get(host, "/live.m3u8", 8000)[0] == 200, 20)

    def outcome(source, *flags):
        """`started`, or what it said as it refused."""
        data = "--data", f"{WORK}/data{next(numbers)}"
        origin = s.serve(host, "origin", "origin", *data, "--cap", "12Mbit", "--input", source, *flags)
        assert s.wait_for(lambda: origin.ended or s.has_said(origin, "swarmcast://"), 20), origin.said
        if origin.ended:
            return " ".join(text for _, text in origin.said) if origin.process.wait() else "exited with 0"
        s.kill(origin)
        return "started"

    playlist = "http://127.0.0.1:8000/live.m3u8"
    plain = [outcome(f"rtmp://{address}:1935") for address in ("0.0.0.0", "[::]", host.ip)]
    trusted = [outcome("rtmp://127.0.0.1:1935"), outcome("rtmp://0.0.0.0:1935", "--trust-input-network")]
    free, allowed = outcome(playlist), [outcome(playlist, it) for it in ("--public-input", "--require-tickets")]
    return None, [
        ("P145", all("--trust-input-network" in it for it in plain), f"on three open addresses: {plain[0]}"),
        ("P145", trusted == ["started"] * 2, f"on loopback, and with --trust-input-network: {trusted}"),
        ("P146", "--require-tickets" in free and "--public-input" in free, f"with neither flag: {free}"),
        ("P146", allowed == ["started"] * 2, f"with --public-input, and with --require-tickets: {allowed}"),
    ]
