"""A packager that names its segments by number starts again after 8 s, while it is out of reach for 7 s, or the origin
is down. Its first four segments are still listed, but are never fetched, and no hole is named. Control: no outage."""

from _hls_faults import Case, follow_all, restarting
from _recording import verdict

got = follow_all(
    control=Case(restarting("c", 4, True)),
    outage=Case(restarting("o", 4, True), lambda _, at: 8 < at < 15),
    killed=Case(restarting("k", 4, True), kills=[(7.5, 19)]),
)
found = {tag: (it.lost(), it.export_names_a_hole) for tag, it in got.items()}
verdict(any(lost for lost, _ in found.values()), f"(pictures lost, named): {found}")
