"""A pair records a match, and is then taken back to release 0.6. That release's `export` of the standby's folder must
not have the match twice. Control: release 0.6 has recorded it too.

    pair_goes_back_to_0_6.py NEW_PROGRAM OLD_PROGRAM

Run it as root, from the root of a checkout. It exits as the scripts in audit/cases do.
"""

import os
import sys

sys.path.insert(1, os.path.abspath("audit/cases/recording"))
from _store import BOX, PORTS, Clock, Film, export, failed, footage, frames_of, pair, repeats, runs, verdict  # noqa: E402

NEW, OLD = BOX.program, os.path.abspath(sys.argv[2])
film, frames, twice = Film(footage("film.ts", 10)), frames_of("film.ts"), {}
for tag, program in (("control", OLD), ("back", NEW)):
    BOX.program = program
    both, clock = pair(tag, udp=(next(PORTS), next(PORTS))), Clock()
    [clock.feed(it, frames) for it in both], clock.until(14), [it.stop() for it in both]
    BOX.program = OLD
    status, words = export(tag + ".ts", both[1].name)
    pictures = film.pictures(tag + ".ts")
    print(f"{tag}: pictures {runs(pictures)}, status {status}: {words}")
    twice[tag] = repeats(pictures)
    if len(pictures) < len(frames) - 5 or twice["control"]:
        failed("an export lacks video, or the control repeats")
verdict(twice["back"], f"{twice['back']} pictures come twice")
