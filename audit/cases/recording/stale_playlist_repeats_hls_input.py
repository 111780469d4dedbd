"""A cache gives an old copy of an HLS playlist for 5 s, and the export repeats all since. Control: no old copy."""

from _hls_faults import Case, follow_all, ladder, long, low_latency
from _recording import repeats, verdict

got = follow_all(
    control=Case(long),
    far=Case(lambda it, at: long(it, 3 if 21 < at < 26 else at)),
    near=Case(lambda it, at: long(it, 11 if 15 < at < 20 else at)),
    ladder=Case(lambda it, at: ladder(it, 3 if 21 < at < 26 else at)),
    parts=Case(lambda it, at: low_latency(it, 9 if 21 < at < 26 else at)),
)
found = {tag: (repeats(it.pictures), it.lost()) for tag, it in got.items()}
verdict(any(map(any, found.values())), f"pictures repeated and lost: {found}")
