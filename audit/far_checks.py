"""Checks of what only the far broadcast does to the origin."""

import math

from checks import RESUME_S, enough, plays, present, tally
from far import CULL_AT, CULL_MINUTE, OUTAGES


def outages(record):
    absences = [it for life in record.lives for it in life.absences]
    return [(f"{fault} {length} s", *when) for (_, fault, length), when in zip(OUTAGES, absences, strict=True)]


def culled(record):
    return [it for it in record.watches if 0 <= (it.stopped or math.inf) - record.began - CULL_AT < 1]


def viewers_resume_after_a_cut_or_a_pause(record):
    known, slowest = record.generations(), {}
    for name, start, end in outages(record):
        new = {it.number for it in known.values() if it.entered > start + 0.1}
        if any(play.first_byte < end - 0.5 for play in plays(record) if play.number in new):
            return False, f"the origin was heard during the {name}"
        waiting = [it for it in record.watches if present(it, end, end + RESUME_S)]
        resumed = [next((play.first_byte for play in it.plays if play.number in new), math.inf) for it in waiting]
        slowest[name] = max(resumed) - end
    return max(slowest.values()) <= RESUME_S, "slowest: " + ", ".join(f"{k} {s:.1f} s" for k, s in slowest.items())


def viewers_decode_between_cuts_and_pauses(record):
    """The last outage is followed by the minute that the next check judges."""
    counts, struck = {}, outages(record)
    for (name, _, end), (_, following, _) in zip(struck, struck[1:]):
        period = tally(record, record.watches, end + RESUME_S, following - 2)
        counts |= {f"{viewer} ({name})": count for viewer, count in period.items()}
    return enough(counts)


def losing_all_the_origins_neighbours_costs_little(record):
    start, at = record.began + CULL_MINUTE, record.began + CULL_AT
    held, evidence = enough(tally(record, record.watches, start, start + 60))
    audience = sum(bool(present(it, at - 1, at - 1)) for it in record.watches)
    return held and bool(culled(record)), f"{len(culled(record))} of {audience} killed at once; {evidence}"
