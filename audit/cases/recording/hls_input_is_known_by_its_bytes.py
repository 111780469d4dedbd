"""Only equal bytes at the same place are a copy. Each case has a fault after which all that is listed is fetched again.
`restart`: the packager starts again with the same names and timestamps, and another film, which follows in one file.
`slate`: an advertisement comes twice, byte for byte. `other`: a second packager's copies get a file of their own.
`fmp4`: a segment of MP4 is first served cut short. Each jump is named, and nothing else."""

import glob
import os
import time
from pathlib import Path

from _hls_faults import HEAD, film, moves
from _hls_input import Site, segments, together
from _recording import Film, export, footage, path, runs, verdict, verify

first, second = (segments(footage(f"{name}.ts", 12, seed=seed), 2) for name, seed in (("one", 2), ("two", 3)))
fmp4, one, two = segments("film.ts", 2, "fmp4")[:12], Film("one.ts"), Film("two.ts")
wrong = []


def serve_as(name, body):
    Path(draft := path(f"{name}~{os.urandom(4).hex()}")).write_bytes(body)
    os.rename(draft, path(name))


def listed(entries, seconds):
    return HEAD.format(0) + "".join(entries[: int(seconds / 2) + 1])


def restart(_, seconds):
    stem, since = ("one", seconds) if seconds < 13 else ("two", seconds - 13)
    for nth in range(6):
        serve_as(f"r{nth}.ts", Path(path(f"{stem}-{nth}.ts")).read_bytes())
    return listed([f"#EXTINF:2,\nr{nth}.ts\n" for nth in range(6)], since)


def slate(_, seconds):
    pieces = [first[:2], second[:2], first[2:4], second[:2], first[4:]]
    return listed([it for head, *rest in pieces for it in ("#EXT-X-DISCONTINUITY\n" + head, *rest)], seconds)


def cut(_, seconds):
    whole = Path(path("film-4.m4s")).read_bytes()
    serve_as("cut.m4s", whole[: len(whole) // 2] if seconds < 9.5 else whole)
    return listed(fmp4, seconds).replace("film-4.m4s", "cut.m4s")


def follow(tag, playlist, refuses, jumps, expected):
    began = time.time()
    site = Site([], 2, lambda it: refuses(it, time.time() - began), playlist)
    site.stop_at(42 if tag == "other" else 30, site.origin(tag))
    (status, said), verified = export(f"{tag}.mp4", tag), verify(tag)[1]
    files = [os.path.basename(it) for it in sorted(glob.glob(path(f"{tag}.*mp4")) + glob.glob(path(f"{tag}-*.mp4")))]
    got = [(name, runs(reader.pictures(name))) for reader, name, _ in expected]
    print(tag, status, files, got, said)
    is_whole = got == [it[1:] for it in expected] and files == sorted({it[1] for it in expected})
    if status or not is_whole or [it.count("timestamps jump") for it in (said, verified)] != [jumps] * 2:
        wrong.append(tag)


together(
    follow,
    ("restart", restart, lambda _, at: 11 < at < 24, 1,
     [(one, "restart.mp4", "0-299 ?x300"), (two, "restart.mp4", "?x300 0-299")]),
    ("slate", slate, lambda _, at: 9 < at < 17, 3, [(two, "slate.mp4", "?x100 0-99 ?x100 0-99 ?x100")]),
    ("other", moves(21, 0), lambda it, at: "both" in it and at > 15, 0,
     [(film, "other.mp4", "0-899"), (film, "other.other.mp4", "0-399")]),
    ("fmp4", cut, lambda *_: False, 0, [(film, "fmp4.mp4", "0-599")]),
)  # fmt: skip
verdict(wrong, f"these lack or repeat something, or misname their jumps: {wrong}")
