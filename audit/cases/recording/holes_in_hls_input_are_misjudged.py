"""`verify` misses a hole in an HLS input, or names one that is not there. Control: no fault."""

from _hls_faults import Case, follow_all, low_latency, short, window
from _recording import verdict

got = follow_all(
    control=Case(low_latency),
    parts_gone=Case(lambda it, at: low_latency(it, at, 3), lambda _, at: 10.9 < at < 17.7),
    renumbered=Case(
        lambda it, at: short(it, at) if at < 16 else window("both", at, 3, -8, 8), lambda _, at: 15 < at < 27
    ),
    parts_back=Case(low_latency, lambda it, at: ".ts" in it and 11.9 < at < 18),
    leap=Case(lambda it, at: short(it, at) if at < 16 else window("both", at, 5, 1000, 8)),
)
wrong = [tag for tag, it in got.items() if bool(it.lost()) != it.verify_names_a_hole]
verdict(wrong, f"up to {max(it.lost() for it in got.values())} pictures are lost, and these are misjudged: {wrong}")
