"""Turns what a broadcast left behind into one record, for the checks to read."""

import bisect
import hashlib
import itertools
import json
import math
import re
import subprocess
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

MANIFEST, RECORD_HEADER = 125, 20
HAS_EXTENSIONS = 0x10
TERM_TAG = 42
# The events whose bytes are in the output.
WRITTEN = ("played", "late")
SYSCALL = re.compile(r"([\d.]+) (\w+)\(\d+<([^>]*/log/\d+\.seg)>.* = (\d+)[^<]*<([\d.]+)>")


@dataclass
class Generation:
    """One record of an origin's log."""

    number: str
    keyframe: bool
    signed_hash: str
    content: str
    is_input: bool
    entered: float  # When we offered its first byte.
    durable: float  # When a sync that covers it returned.


@dataclass
class Life:
    disk: str
    started: float
    killed: float | None
    absences: list
    generations: list[Generation]
    on_disk: set[str]
    verifies: bool


@dataclass
class Play:
    number: str
    claimed_hash: str
    content: str
    first_byte: float
    last_byte: float
    is_said_late: bool = False


@dataclass
class Watch:
    name: str
    role: str
    started: float
    stopped: float | None
    absences: list
    plays: list[Play]
    skips: list[str]
    stray_bytes: int
    exit_code: int
    was_told_to_wait: bool


@dataclass
class Record:
    began: float
    lives: list[Life]
    watches: list[Watch]
    origin_wire: dict
    limited_wire: dict
    loss: float
    lags: list
    lines: list[dict]

    def generations(self):
        return {it.number: it for life in self.lives for it in life.generations}


def fingerprint(data):
    return hashlib.sha256(data).hexdigest()


def syncs_of(folder):
    """For each segment written, how many of its bytes were durable by when."""
    lines = (line for trace in folder.glob("trace.*") for line in trace.read_text().splitlines())
    written, syncs = defaultdict(int), defaultdict(list)
    for at, call, path, result, took in sorted(it.groups() for it in map(SYSCALL.match, lines) if it):
        name = Path(path).name
        if call.startswith("write"):
            written[name] += int(result)
        else:
            syncs[name].append((written.get(name, 0), float(at) + float(took)))
    return {name: syncs[name] for name in written}


def name_of(epoch):
    """How the number of a generation begins, given the 13 bytes of its term or its epoch."""
    return f"{int.from_bytes(epoch[:5], 'big') >> 3:012}-{epoch[5:13].hex()}"


def term_in(extensions, epoch):
    """The term that a manifest's extension fields name. Without one it is the first of its epoch."""
    while extensions and extensions[0] != TERM_TAG:
        extensions = extensions[2 + extensions[1] :]
    return extensions[2:15] or epoch


def records_in(segment):
    """Each whole record's number, with its term, and its manifest, bytes and end. The manifest is as docs/spec/messages.md says."""
    log, at = segment.read_bytes(), 0
    while at + RECORD_HEADER + MANIFEST <= len(log):
        flags = at + RECORD_HEADER
        # Any extension fields follow the flags, after their length. They are left out here.
        fields = flags + 1 + (1 + log[flags + 1] if log[flags] & HAS_EXTENSIONS else 0)
        start = fields + MANIFEST - 1
        manifest = log[flags : flags + 1] + log[fields:start]
        epoch, place, length = (int.from_bytes(manifest[a:b], "big") for a, b in [(1, 6), (14, 18), (24, 26)])
        at += RECORD_HEADER + int.from_bytes(log[at + 4 : at + 8], "little")
        if at <= len(log):
            term, rendition = term_in(log[flags + 2 : fields], manifest[1:14]), epoch % 8
            number = f"{name_of(term)}-{place:010}" + (f"-r{rendition}" if rendition else "")
            yield number, manifest, log[start : start + length], at


def signed_in(manifest):
    """Whether it begins with a keyframe, and the hash."""
    return bool(manifest[0] & 0x80), manifest[29:61].hex()


def life_of(origin, encoder):
    log, generations = origin.folder / "disk/log", []
    offsets = [offset for offset, _ in encoder.frames]
    cursor = [offset for offset, at in encoder.frames if at < origin.started or offset == 0][-1]
    for name, syncs in sorted(syncs_of(origin.folder).items()):
        for number, manifest, data, end in records_in(log / name):
            if not data:
                continue
            found = encoder.tape.find(data, cursor)
            is_input = found == cursor or (found > cursor and not generations)
            cursor = max(cursor, found) + len(data)
            entered = encoder.frames[bisect.bisect(offsets, cursor - len(data)) - 1][1]
            durable = next((at for length, at in syncs if length >= end), math.inf)
            generations.append(Generation(number, *signed_in(manifest), fingerprint(data), is_input, entered, durable))
    on_disk = {number for segment in log.glob("*.seg") for number, *_ in records_in(segment)}
    verify = subprocess.run([origin.program, "verify", log.parent], capture_output=True)
    verifies = verify.returncode == 0
    return Life(origin.disk, origin.started, origin.killed, origin.absences, generations, on_disk, verifies)


def was_told_to_wait(viewer):
    return bool(re.search("queue|full", (viewer.folder / "said").read_text(), re.IGNORECASE))


def watch_of(viewer):
    """Cuts the output where the events say, and dates each piece by when we read it."""
    events, chunks = viewer.folder / "events", [chunk for _, chunk in viewer.reads]
    data, at, plays, skips = b"".join(chunks), 0, [], []
    ends = list(itertools.accumulate(map(len, chunks)))
    whole_lines = events.read_text().split("\n")[:-1] if events.exists() else []
    for event in map(json.loads, whole_lines):
        if event["event"] not in WRITTEN:
            skips.append(event["generation"])
            continue
        start, at = at, at + event["bytes"]
        if start < at <= len(data):
            first, last = (viewer.reads[bisect.bisect(ends, byte)][0] for byte in (start, at - 1))
            plays.append(Play(event["generation"], event["hash"], fingerprint(data[start:at]), first, last, event["event"] == "late"))
    return Watch(
        viewer.folder.name, viewer.role, viewer.started, viewer.stopped, viewer.absences,
        plays, skips, len(data) - at, viewer.process.returncode, was_told_to_wait(viewer),
    )


def record_of(broadcast):
    wires = (json.loads((broadcast.folder / name).read_text()) for name in ("origin.tap", "limited.tap"))
    lags = list(broadcast.lags)
    lives = [life_of(origin, broadcast.encoder) for origin in broadcast.origins]
    watches = list(map(watch_of, broadcast.viewers))
    lines = [json.loads(path.read_text()) for path in broadcast.folder.glob("*.line")]
    return Record(broadcast.began, lives, watches, *wires, broadcast.loss, lags, lines)
