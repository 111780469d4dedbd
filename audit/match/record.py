"""The record of a match. Origins and renditions number the same pictures differently, so it goes by frames."""

import bisect
import itertools
import json
import math
import subprocess
from dataclasses import dataclass, field, replace

import record as plain
from actors import FPS
from record import fingerprint, name_of, records_in, syncs_of

from .output import Chunk, chunks_in, plays_of, samples_hash

# How many frames an origin's first may be from the one that was offered as it was written.
SEARCHED = 15 * FPS


@dataclass
class Generation:
    number: str
    keyframe: bool
    signed_hash: str
    content: str
    length: int
    durable: float
    epoch: str  # Its number begins with its term, which may be a later one.
    frames: list[int] = field(default_factory=list)  # Those of which it holds any part.
    chunks: list[Chunk] = field(default_factory=list)  # Those that end in it.
    entered: float = math.nan  # When we offered the first of them.


@dataclass
class Life:
    side: int
    disk: str
    started: float
    killed: float
    absences: list
    generations: list[Generation]
    unexplained: list[str]  # Generations that hold no picture of the input.
    verifies: bool
    exit_code: int
    said: str


@dataclass
class Watch(plain.Watch):
    address: str
    is_other_release: bool
    has_udp: bool


@dataclass
class Screen:
    name: str
    address: str
    has_udp: bool
    started: float
    stopped: float
    sightings: list[tuple[float, int, int]]  # When, which frame, and how high.
    browser: str
    role: str
    absences: list
    faults: list[str]  # What caused each absence.
    opened: float  # When the page began to run.
    appended: list[tuple[float, str]]  # When it handed which samples to its decoder.
    sounded: list[tuple[float, str]]  # And to the sound's, if that has a buffer of its own.

    def moves(self):
        """When the picture changed."""
        return [next(same)[0] for _, same in itertools.groupby(self.sightings, lambda it: it[1])]


@dataclass
class Record:
    began: float
    offered: list[float]
    lives: list[Life]
    watches: list[Watch]
    screens: list[Screen]
    faults: list
    partitions: list[tuple[float, float]]
    wires: dict[str, dict]
    budget_kbps: int
    lies_seen: int
    stray_packets: int  # Between a viewer who wants no peers and any other.
    loss: float
    lags: list
    lines: list[dict]

    def generations(self):
        return by_number(self.lives)


def by_number(lives):
    """Both origins log a generation. It is as the disk has it that synced it first."""
    latest_first = sorted((it for life in lives for it in life.generations), key=lambda it: -it.durable)
    return {it.number: it for it in latest_first}


def epoch_of(number):
    """The term and the rendition."""
    count, nonce, _, *rendition = number.split("-")
    return f"{count}-{nonce}", int(rendition[0][1:]) if rendition else 0


def place_of(number):
    return int(number.split("-")[2])


def find_frames(run, tape, offered):
    """Finds the input's pictures, byte for byte and in order, in the generations of one epoch."""
    stream = b"".join(data for _, data in run)
    ends = list(itertools.accumulate(len(data) for _, data in run))
    holding = lambda start, end: [it for it, _ in run[bisect.bisect(ends, start) : bisect.bisect(ends, end - 1) + 1]]
    pictures, cursor, frame = [], 0, max(0, bisect.bisect(offered, run[0][0].durable) - SEARCHED)
    for frame, picture in enumerate(tape.slices[frame : len(offered)], frame):
        # The next picture is in this generation or the one after it, or ends soon after.
        at = stream.find(picture, cursor, cursor + len(picture) + 80_000)
        if at >= 0:
            cursor = at + len(picture)
            pictures.append((at, frame))
            for generation in holding(at, cursor):
                generation.frames.append(frame)
    for start, end in chunks_in(stream):
        frames = [frame for _, frame in pictures[bisect.bisect(pictures, (start,)) : bisect.bisect(pictures, (end,))]]
        data = stream[start:end]
        chunk = Chunk(fingerprint(data), [it.number for it in holding(start, end)], frames, samples_hash(data))
        holding(start, end)[-1].chunks.append(chunk)
    for (before, _), (generation, _) in zip([run[0], *run], run):
        # One with only sound, or a picture's first bytes, is as old as the picture before it.
        generation.entered = offered[generation.frames[0]] if generation.frames else before.entered


def life_of(origin, feed):
    log, epochs, borrowed = origin.folder / "disk/log", {}, set()
    for name, syncs in sorted(syncs_of(origin.folder).items()):
        for number, manifest, data, end in records_in(log / name):
            durable = next((at for length, at in syncs if length >= end), math.inf)
            generation = Generation(number, *plain.signed_in(manifest), fingerprint(data), len(data), durable, name_of(manifest[1:14]))
            runs = epochs.setdefault((generation.epoch, epoch_of(number)[1]), [])
            if not runs or place_of(runs[-1][-1][0].number) + 1 != place_of(number):
                # A later term can go back a little, and begin amid a chunk. It is read behind what led up to it.
                lead = [(replace(it, frames=[], chunks=[]), held) for it, held in runs[-1] if place_of(it.number) < place_of(number)] if runs else []
                runs.append(lead if lead and place_of(lead[-1][0].number) + 1 == place_of(number) else [])
                borrowed.update(id(it) for it, _ in runs[-1])
            runs[-1].append((generation, data))
    unexplained = []
    for rendition, run in [(rendition, run) for (_, rendition), runs in epochs.items() for run in runs]:
        find_frames(run, feed.tapes[rendition], feed.offered)
        # An epoch can end in the middle of a picture.
        # A log that follows the other's can begin in the middle of one too.
        unexplained += [it.number for it, data in run[2 * bool(place_of(run[0][0].number)) : -2] if not it.frames and len(data) > 4_000]
    verifies = subprocess.run([origin.program, "verify", log.parent], capture_output=True).returncode == 0
    generations = [it for runs in epochs.values() for run in runs for it, _ in run if id(it) not in borrowed]
    return Life(
        origin.side, origin.disk, origin.started, origin.killed, origin.absences, generations, unexplained, verifies,
        origin.process.returncode, (origin.folder / "said").read_text(),
    )


def watch_of(viewer, known, match):
    return Watch(
        viewer.folder.name, viewer.role, viewer.started, viewer.stopped, viewer.absences, *plays_of(viewer, known),
        viewer.process.returncode, plain.was_told_to_wait(viewer),
        viewer.host.address, viewer.program != match.programs.ours, viewer.host not in match.offices,
    )


def screen_of(tab, match):
    opened = min((at for at, _ in tab.reports("state (.*)")), default=math.inf)
    return Screen(
        tab.folder.name, tab.host.address, tab.host not in match.offices, tab.started, tab.stopped, tab.sightings(),
        tab.browser, tab.role, tab.absences, tab.faults, opened, tab.handed("appended"), tab.handed("sounded"),
    )


def record_of(match):
    lags = list(match.lags)
    lives = [life_of(it, match.feed) for it in match.origins]
    known = by_number(lives)
    watches = [watch_of(it, known, match) for it in match.viewers]
    screens = [screen_of(it, match) for it in match.tabs]
    wires = {it.stem: json.loads(it.read_text()) for it in match.folder.glob("*.tap")}
    lines = [json.loads(it.read_text()) for it in match.folder.glob("*.line")]
    return Record(
        match.began, match.feed.offered, lives, watches, screens, match.faults, match.partitions, wires,
        match.budget_kbps, match.edge.lies_seen if match.edge else 0, match.stray_packets, match.loss, lags, lines,
    )
