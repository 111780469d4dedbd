"""Holds what a viewer wrote against what it said that it played. It writes whole CMAF chunks, not generations."""

import bisect
import itertools
import json
from dataclasses import dataclass

from record import WRITTEN, Play, fingerprint

LAST_BOXES = (b"moov", b"mdat")


@dataclass
class Chunk:
    content: str
    numbers: list[str]  # The generations that it lies in.
    frames: list[int]  # The pictures that it holds.
    samples: str  # The hash of its last box, as a page reports it.


def chunks_in(stream):
    """Where each chunk or initialisation segment starts and ends."""
    start = at = 0
    while at + 8 <= len(stream):
        kind, at = stream[at + 4 : at + 8], at + max(8, int.from_bytes(stream[at : at + 4], "big"))
        if kind in LAST_BOXES and at <= len(stream):
            yield start, at
            start = at


def samples_hash(chunk):
    at = 0
    while at + (size := max(8, int.from_bytes(chunk[at : at + 4], "big"))) < len(chunk):
        at += size
    return fingerprint(chunk[at:])[:16]


def plays_of(viewer, known):
    """Its plays, dated by when we read them, what else it told us of, and how many bytes nobody signed."""
    events = [json.loads(it) for it in (viewer.folder / "events").read_text().split("\n")[:-1]]
    said = {it["generation"]: it["hash"] for it in events if it["event"] in WRITTEN}
    late = {it["generation"] for it in events if it["event"] == "late"}
    told = [it["generation"] for it in events if it["event"] not in WRITTEN]
    output, ends = b"".join(it for _, it in viewer.reads), list(itertools.accumulate(len(it) for _, it in viewer.reads))
    written = [(fingerprint(output[a:b]), b - a, viewer.reads[bisect.bisect(ends, b - 1)][0]) for a, b in chunks_in(output)]
    plays, unwritten, nth, explained = [], [], 0, 0
    for number in [it["generation"] for it in events if it["event"] in WRITTEN]:
        times, content = [], known[number].content if number in known else "unknown"
        for chunk in known[number].chunks if number in known else []:
            if nth < len(written) and written[nth][0] == chunk.content:
                times.append(written[nth][2])
                nth, explained = nth + 1, explained + written[nth][1]
            elif chunk.frames and nth < len(written) and all(it in said for it in chunk.numbers):
                content = "a picture is missing or altered"
        # A large picture is written with the last generation that it lies in.
        unwritten.append((number, content))
        if times or content != known[number].content:
            times = times or [plays[-1].last_byte if plays else viewer.started]
            spanned = {number, *(known[number].chunks[0].numbers if known[number].chunks else [])}
            plays += [Play(it, said[it], content, times[0], times[-1 if it == number else 0], it in late) for it, content in unwritten if it in spanned]
            told += [it for it, _ in unwritten if it not in spanned]
            unwritten = []
    return plays, told, len(output) - explained
