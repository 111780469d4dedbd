"""Reads a record. All times count from the first frame, and the input is made again from its seed."""

import bisect
import ctypes
import glob
import json
import os
import socket
import struct
import subprocess as sp
import sys
import tempfile
from types import SimpleNamespace as Bag
from _video import FPS, Video

RIG = os.path.abspath("audit/promises/check_promises")
sys.path.append(RIG)


def blake3():
    with tempfile.TemporaryDirectory() as folder:
        sp.run(f"cc -O2 -DSHIM -shared -fPIC -o {folder}/b.so {RIG}/helper.c", shell=True, check=True)
        function, digest = ctypes.CDLL(f"{folder}/b.so").blake3, ctypes.create_string_buffer(32)
    return lambda data: (function(digest, data, len(data), 0, 8), digest.raw)[1]


def verifier(key):
    """Checks every signature, or one in 50 where Python has no fast way."""
    try:
        from cryptography.exceptions import InvalidSignature
        from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
    except ImportError:
        from stage import ed25519

        return lambda message, signature: signature[0] >= 5 or ed25519(key, message, signature)

    def verify(message, signature):
        try:
            return not Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
        except InvalidSignature:
            return False

    return verify


def number(text):
    """(run, rendition, sequence number)"""
    count, nonce, seq, *rendition = text.split("-")
    return (int(count), int(nonce, 16)), int(rendition[0][1:]) if rendition else 0, int(seq)


def load(folder):
    r = Bag(**json.load(open(f"{folder}/run.json")), folder=folder)
    zero, r.terms = r.began, Bag(**r.terms)

    def since(at, default=None):
        return default if at is None else at - zero

    def data(name):
        return open(f"{folder}/{name}", "rb").read() if os.path.exists(f"{folder}/{name}") else b""

    def lines(name):
        return data(name).decode(errors="replace").split("\n")[:-1]

    def rows(form, it):
        return struct.iter_unpack(form, it[: len(it) - len(it) % struct.calcsize(form)])

    r.end, r.input_ended, r.went = since(r.end), since(r.input_ended), [it - zero for it in r.went]
    r.nodes = {name: Bag(name=name, **it) for name, it in r.nodes.items()}
    r.faults = [Bag(**{**it, "start": since(it["start"]), "end": since(it["end"], r.end)}) for it in r.faults]
    r.polls = [(at - zero, *rest) for at, *rest in r.polls]
    videos = [Video(r.terms.seed, n, it, r.terms.gop) for n, it in enumerate(r.terms.rates)]
    r.inputs, r.starts = [b"".join(it.next_frame() for _ in r.went) for it in videos], [it.starts for it in videos]
    r.lives = [
        Bag(**{**it, "node": r.nodes[it["node"]], "started": since(it["started"]), "ended": since(it["ended"])})
        for it in r.lives
    ]
    for life in r.lives:
        life.out = [(at - zero, *rest) for at, *rest in rows("dIIII", data(life.name + ".out"))]
        life.events = [
            Bag(**it, at=it["unix_ms"] / 1000 - zero) for it in map(json.loads, lines(life.name + ".events"))
        ]
        life.requests = [
            Bag(**{**it, "sent": it["sent"] - zero, "got": it["got"] - zero})
            for it in map(json.loads, lines(life.name + ".hls"))
        ]
        life.said = [it for it in lines(life.name + ".err") if " DEBUG " not in it]
    r.taps = {
        name: [
            (at - zero, size, socket.inet_ntoa(to)) for at, size, _, to in sorted(rows("dHH4s", data(name + ".tap")))
        ]
        for name in r.nodes
        if os.path.exists(f"{folder}/{name}.tap")
    }
    r.edge = [
        Bag(at=float(it[0]) - zero, status=int(it[1]), bytes=int(it[2]), path=it[4], ip=it[5])
        for it in map(str.split, lines("edge.log"))
        if len(it) == 7
    ]

    key, hashed, r.log = bytes.fromhex(r.link[12:76]), blake3(), []
    verify, seen = verifier(key), set()
    for path in sorted(glob.glob(f"{folder}/logs/*.seg")):
        (life, segment), file, at = os.path.basename(path).split("-"), open(path, "rb").read(), 0
        syncs = [
            (int(size), float(when) - zero)
            for when, size, name, *_ in map(str.split, lines(life + ".syncs"))
            if name.endswith("log/" + segment)
        ]
        while file[at : at + 4] == b"SWL1" and at + 20 + (
            size := int.from_bytes(file[at + 4 : at + 8], "little")
        ) <= len(file):
            body, at = file[at + 20 : at + 20 + size], at + 20 + size
            i = 2 + body[1] if body[0] & 0x10 else 1
            high, nonce, seq, length = (
                int.from_bytes(body[i : i + 5], "big"),
                *struct.unpack(">QI6xH", body[i + 5 : i + 25]),
            )
            if body[: i + 124] in seen:
                continue
            seen.add(body[: i + 124])
            content, first, sync = body[i + 124 : i + 124 + length], 0, bisect.bisect_left(syncs, (at, -1e9))
            for byte in content[184:188]:
                first = first << 7 | byte & 127
            r.log.append(
                Bag(
                    number=((high >> 3, nonce), high & 7, seq),
                    hash=body[i + 28 : i + 60].hex(),
                    first=first,
                    count=length // 188,
                    life=life,
                    keyframe=bool(body[0] & 0x80),
                    synced=syncs[sync][1] if sync < len(syncs) else None,
                    is_signed=hashed(content) == body[i + 28 : i + 60]
                    and verify(b"swarmcast manifest" + key + body[: i + 60], body[i + 60 : i + 124]),
                    is_input=r.inputs[high & 7].startswith(content, first * 188),
                )
            )
    return r


def frame(r, rendition, packet):
    return bisect.bisect(r.starts[rendition], packet) - 1


def standstills(life, start, end):
    """(length, beginning) of each time from `start` to `end` in which no video came out."""
    times = [start, *(it[0] for it in life.out if start < it[0] < end), end]
    return [(b - a, a) for a, b in zip(times, times[1:], strict=False)]


def frames_played(r, life):
    """The frames of which every packet came out."""
    spans, found = [], set()
    for _, n, first, count, _ in life.out:
        if spans and spans[-1][0] == n and spans[-1][2] == first:
            spans[-1][2] += count
        elif n < len(r.starts):
            spans.append([n, first, first + count])
    for n, first, end in spans:
        found.update(range(frame(r, n, first - 1) + 1, frame(r, n, end)))
    return found


def seconds_missed(r, life, start, end):
    return len(set(range(int(start * FPS), int(end * FPS))) - frames_played(r, life)) / FPS


def repeats(r):
    """(when, viewer, frame, the frame before it) wherever a viewer's output goes back."""
    found = []
    for life in r.lives:
        for (_, m, before, count, _), (at, n, first, _, _) in zip(life.out, life.out[1:], strict=False):
            this, last = frame(r, n, first), frame(r, m, before + count - 1)
            if first < before + count if m == n else this <= last:
                found.append((at, life.name, this, last))
    return sorted(found)
