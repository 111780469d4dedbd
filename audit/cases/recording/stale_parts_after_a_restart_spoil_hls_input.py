"""An origin restarts on a low-latency playlist, and 2.4 s later is given a copy that is 6 s or 9 s old, for 3 s.
The export has old pictures amid new and spoilt ones, or names a hole that is not there. Control: no stale copy."""

from _hls_faults import Case, follow_all, low_latency
from _recording import verdict


def stale(age):
    return Case(lambda it, at: low_latency(it, 18.5 - age if age and 18.5 < at < 21.5 else at), kills=[(10.1, 16.1)])


got = follow_all(control=stale(0), six=stale(6), nine=stale(9))
found = {tag: (it.pictures[:899] != list(range(899)), it.verify_names_a_hole) for tag, it in got.items()}
verdict(any(map(any, found.values())), f"(is spoilt, names a hole): {found}")
