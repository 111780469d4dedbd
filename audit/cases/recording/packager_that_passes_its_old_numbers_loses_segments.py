"""A packager that names its segments by number starts again from 0. The export silently lacks segments that were still
listed (P131, P411). `window`: it lists only its last five, and is out of reach until it has passed its old numbers.
`young`: it had made two, and the origin restarts while it is down. Control: `window` with no outage."""

from _hls_faults import HEAD, Case, follow_all, restarting
from _recording import verdict


def last_five(playlist):
    def cut(target, seconds):
        entries = playlist(target, seconds).split("#EXTINF")[1:]
        return HEAD.format(max(0, len(entries) - 5)) + "".join("#EXTINF" + it for it in entries[-5:])
    return cut


young = restarting("y", 2, True)
got = follow_all(
    control=Case(last_five(restarting("c", 6, True))),
    window=Case(last_five(restarting("w", 6, True)), lambda _, at: 11.5 < at < 24.5),
    killed=Case(last_five(restarting("k", 6, True)), kills=[(11.5, 24.5)]),
    young=Case(lambda it, at: young(it, at if at < 3.9 else max(3.9, at - 3)), kills=[(2.8, 6)]),
)
found = {tag: (it.lost(), it.export_names_a_hole, it.verify_names_a_hole) for tag, it in got.items()}
print(f"(pictures lost, export names it, verify does): {found}")
silent = {tag: lost for tag, (lost, named, _) in found.items() if not named}
verdict(any(silent.values()), f"up to {max(silent.values(), default=0)} pictures are lost in silence")
