"""Two releases with one protocol run together, as they do during an upgrade on air, and the origin is killed.
`standby`: only the standby has been upgraded. It must copy what the origin records, and viewers must lose no picture.
`apps`: both origins have been, and viewers' apps have not. Their picture must not stand still for over 1.5 s.
Controls: all are old, and all are new.

    takeovers_between_releases.py NEW_PROGRAM OLD_PROGRAM

Run it as root, from the root of a checkout. It exits as the scripts in audit/cases do.
"""

import itertools
import os
import sys

sys.path.insert(1, os.path.abspath("audit/cases/recording"))
from _store import BOX, PORTS, Clock, Film, failed, footage, frames_of, is_level, pair, runs, verdict  # noqa: E402
from _store import warnings  # noqa: E402

NEW, OLD, KILLED_AT = BOX.program, os.path.abspath(sys.argv[2]), 16.7
film, frames = Film(footage("film.ts", 28, kbit=200)), frames_of("film.ts")
RELEASES = {"old": (OLD, OLD, OLD), "new": (NEW, NEW, NEW), "standby": (OLD, NEW, OLD), "apps": (NEW, NEW, OLD)}
pairs = {}
for tag, (BOX.program, standbys, apps) in RELEASES.items():
    a, b = pairs[tag] = pair(tag, udp=(next(PORTS), next(PORTS)))
    BOX.program = standbys
    b.stop(), b.start()
    BOX.program = apps
    BOX.watch(tag, a.link)

clock = Clock()
[clock.feed(it, frames) for both in pairs.values() for it in both], clock.until(KILLED_AT - 1)
states = {tag: (is_level(a, b), warnings(a) + warnings(b)) for tag, (a, b) in pairs.items()}
clock.until(KILLED_AT), [a.kill() for a, _ in pairs.values()], clock.until(28)

harm = {}
for tag, (is_copied, warned) in states.items():
    times = [it["unix_ms"] / 1000 - clock.began for it in BOX.events(tag) if it["event"] == "played"]
    still = max(b - a for a, b in itertools.pairwise(times) if KILLED_AT < b < KILLED_AT + 9)
    pictures = film.pictures(tag + ".ts")
    lost = len(set(range(100, 600)) - set(pictures))
    print(f"{tag}: level {is_copied}, warnings {warned}, pictures {runs(pictures)}, longest still {still:.1f} s")
    if lost or still > 1.5 or not is_copied:
        harm[tag] = f"{lost} pictures lost, a still of {still:.1f} s"
if {"old", "new"} & set(harm):
    failed("a control's takeover did harm")
verdict(harm, str(harm))
