"""Promises 1 and 2 under attack: holds what each viewer put out against the origin's log, and the log against the input."""

import bisect
import itertools
from dataclasses import dataclass

from checks import MAX_DELAY_S, none_of
from match.output import chunks_in
from record import fingerprint, records_in, signed_in, watch_of

SYNC_BYTE = b"\x47"
# Repackaged video is dated by the origin's signed times, counted from the quickest play of all. That play is taken to be this old.
QUICKEST_PLAY_S = 0.5


@dataclass
class Piece:
    """One generation or CMAF chunk, as a viewer put it out."""

    viewer: str
    place: tuple | None  # Its run and rendition, and its position there. None if the origin signed no such bytes.
    made: float
    played: float


def logged(folder):
    """The number, manifest and bytes of each generation that either origin saved."""
    segments = sorted([*folder.glob("data/log/*.seg"), *folder.glob("standby/log/*.seg")])
    return [(number, manifest, data) for segment in segments for number, manifest, data, _ in records_in(segment) if data]


def stream_of(number):
    run, nonce, _, *rendition = number.split("-")
    return run, nonce, *rendition


def carried_pieces(viewers, log, encoder):
    """MPEG-TS comes out byte for byte, so each generation is found in the input, and dated by when we offered it."""
    offsets, known, cursor = [offset for offset, _ in encoder.frames], {}, 0
    for number, manifest, data in log:
        if (found := encoder.tape.find(data, cursor)) >= 0:
            cursor, offered = found + len(data), encoder.frames[bisect.bisect(offsets, found) - 1][1]
            known[number, signed_in(manifest)[1], fingerprint(data)] = ((), found), offered
    for viewer in viewers:
        watch = watch_of(viewer)
        for play in watch.plays:
            yield Piece(watch.name, *known.get((play.number, play.claimed_hash, play.content), (None, 0)), play.last_byte)
        # One that is still running may be between a generation and its event.
        if watch.stray_bytes and viewer.process.poll() is not None:
            yield Piece(watch.name, None, 0, 0)


def repackaged_pieces(viewers, log):
    """CMAF comes out in whole chunks. An initialisation segment must be the origin's too, but has no place in time."""
    known, headers = {}, set()
    for stream in {stream_of(number) for number, *_ in log}:
        generations = [(manifest, data) for number, manifest, data in log if stream_of(number) == stream]
        video, ends = b"".join(data for _, data in generations), list(itertools.accumulate(len(data) for _, data in generations))
        for start, end in chunks_in(video):
            signed_us = int.from_bytes(generations[bisect.bisect(ends, start)][0][18:24], "big")
            if video[start + 4 : start + 8] == b"ftyp":
                headers.add(video[start:end])
            else:
                known[fingerprint(video[start:end])] = (stream, start), signed_us / 1e6
    pieces = []
    for viewer in viewers:
        output, ends = b"".join(it for _, it in viewer.reads), list(itertools.accumulate(len(it) for _, it in viewer.reads))
        for start, end in chunks_in(output):
            if output[start:end] not in headers:
                played = viewer.reads[bisect.bisect(ends, end - 1)][0]
                pieces.append(Piece(viewer.folder.name, *known.get(fingerprint(output[start:end]), (None, 0)), played))
    clock_offset = min((it.played - it.made for it in pieces if it.place), default=0) - QUICKEST_PLAY_S
    return [Piece(it.viewer, it.place, it.made + clock_offset, it.played) for it in pieces]


def only_the_origins_bytes(pieces):
    faults = [f"{it.viewer} played bytes that are not the origin's" for it in pieces if not it.place] + ["nothing was played"] * (not pieces)
    return none_of(faults, f"{len(pieces)} plays were the origin's bytes")


def in_order_and_in_time(pieces):
    signed, faults, latest = [it for it in pieces if it.place], [], {}
    for piece in signed:
        stream, position = piece.place
        if position <= latest.get((piece.viewer, stream), -1):
            faults.append(f"{piece.viewer} went back")
        latest[piece.viewer, stream] = position
    faults += [f"{it.viewer} played video {it.played - it.made:.2f} s old" for it in signed if it.played - it.made > MAX_DELAY_S]
    return none_of(faults, f"they were in order, and the oldest was {max((it.played - it.made for it in signed), default=0):.2f} s old")


def check(viewers, folder, encoder):
    """Whether each of the two promises held, and the evidence."""
    log = logged(folder)
    is_carried = not log or log[0][2].startswith(SYNC_BYTE)
    pieces = list(carried_pieces(viewers, log, encoder)) if is_carried else repackaged_pieces(viewers, log)
    return [only_the_origins_bytes(pieces), in_order_and_in_time(pieces)]
