"""An origin is killed while it fetches what it missed in an outage. The export lacks newer segments, which it had
sent and logged. Control: the backlog comes at once."""

import re

from _hls_faults import Case, film, follow_all, hang, ladder, low_latency, short
from _hls_input import export_log
from _recording import failed, repeats, verdict


def is_out(_: str, seconds: float) -> bool:
    return 7.5 < seconds < 16.2


def hangs(target: str, seconds: float) -> bool:
    return is_out(target, seconds) or bool(re.search(r"-[4-7]\.ts", target) and hang(6))


got = follow_all(
    control=Case(short, is_out, [(31, 31)]),
    hangs=Case(short, hangs, [(31, 31)]),
    slow=Case(short, lambda it, at: is_out(it, at) or (".ts" in it and not hang(1.5)), [(22, 31)]),
    ladder=Case(ladder, hangs, [(25, 31)]),
    parts=Case(low_latency, hangs, [(23, 31)]),
)
found = {}
for tag, result in got.items():
    if export_log(f"{tag}-log.mp4", tag)[0]:
        failed("the log cannot be exported")
    found[tag] = len(set(film.pictures(f"{tag}-log.mp4")) - set(result.pictures) - {-1}), repeats(result.pictures)
verdict(any(map(any, found.values())), f"logged pictures that the export lacks, and repeats: {found}")
