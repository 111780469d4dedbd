"""A swarm whose machine is short of processor time in a busy scene loses video, or is still far behind a minute later.

Nobody is stopped for over 0.4 s at a time. Control: the same broadcast, with all the time that it wants.
"""

import statistics
import sys
from pathlib import Path

CASES = Path(__file__).resolve().parent.parent
sys.path[:0] = [str(CASES), str(CASES.parent / "promises/check_promises")]
from compare import compare
from judge import ages, group, share
from runs import BUSY, DECLARED, QUIET, USUAL
from stage import Host, Stage
from starving import starve


def trial(binary, seed, case):
    stage = Stage(binary, seed, [(16, USUAL), (8, QUIET), (26, BUSY), (14, QUIET), (46, USUAL)])
    homes = stage.make_homes(20, "home", nats="open cone cone")
    stage.origin(Host(1), 10000, *DECLARED)
    stage.join(homes, 2, 6)
    stage.until(30)
    if case == "starved":
        starve([it.life.process for it in homes], 0.1, 12, period_s=0.4)
    stage.until(110)
    record = stage.finish()
    if case == "starved":
        # Viewers' complaints of overload are our own doing here. The control's still tell of a busy machine.
        for life in record.lives:
            life.debug = [(at, text) for at, text in life.debug if "ProcessorOverloaded" not in text]
    played, delays = share(record, group(record)), ages(record, group(record))
    before, after = (statistics.median(age for age, _, at in delays if end - 6 <= at < end) for end in (24, 105))
    saw = f"they played {played:.1%}, and were {before:.1f} s behind at first and {after:.1f} s a minute later"
    return record, played >= 0.99 and after < 4, saw


compare(trial, "left alone", "starved")
