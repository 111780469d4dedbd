"""The five promises through a match's faults. Each check returns whether it held, and the evidence."""

import itertools
import math
from collections import Counter

import checks as plain
from checks import MAX_DELAY_S, RESUME_S, enough, none_of, plays, present, within_limit

from .record import epoch_of, place_of
from .stage import CAP_KBPS

# A fault may take what was on its way, which is what went in this long before.
IN_FLIGHT_S = 2
# Our reading of "come back when the edge does" in docs/broadcaster/edge.md. It allows for one fetch that times out, and a new lease.
EDGE_RESUME_S = 10
# Sightings this soon after a pause are judged by a check of their own, to the same limit, so that a fault there hides no other.
WAKING_S = 0.1


def frames_of(watch, known):
    return {frame for play in watch.plays for frame in known[play.number].frames}


def is_excused(record, viewer, moment):
    """Promise 3 is about viewers' faults. One of a server, or of the viewer's own line, may cost some time."""
    grace = RESUME_S if viewer.has_udp else EDGE_RESUME_S
    return any(
        it.start - IN_FLIGHT_S <= moment < it.end + grace
        for it in record.faults
        if viewer.address not in it.spares and it.kind != "recovery"
    )


def is_showing(screen, start, end):
    """It was open by `start` and until `end`, and we did nothing to it in between."""
    return screen.started <= start and end <= screen.stopped and all(b <= start or end <= a for a, b in screen.absences)


def tally(record, watches, start=0, end=math.inf, excusing=True):
    """Frames played and due, by viewer. What is due is what the encoder sent, whether or not any origin signed it."""
    known, counts = record.generations(), {}
    for watch in watches:
        due = {
            frame
            for frame, at in enumerate(record.offered)
            if start <= at < end and present(watch, at, at + MAX_DELAY_S) and not (excusing and is_excused(record, watch, at))
        }
        if due:
            counts[watch.name] = (len(due & frames_of(watch, known)), len(due))
    return counts


def played_bytes_are_the_input(record):
    known = record.generations()
    faults = [f"{number} holds no picture of the input" for life in record.lives for number in life.unexplained]
    return plain.plays_are_originals(record, known, faults)


def is_same_epoch(known, one, other):
    return (known[one].epoch, epoch_of(one)[1]) == (known[other].epoch, epoch_of(other)[1])


def skips_are_reported(record):
    """Within an epoch every number is told. Between two, there is a report if any frame is missing."""
    known, faults = record.generations(), []
    for watch in record.watches:
        skipped = set(watch.skips)
        for one, following in itertools.pairwise(it.number for it in watch.plays):
            passed = (one.replace(f"-{place_of(one):010}", f"-{place:010}") for place in itertools.count(place_of(one) + 1))
            if is_same_epoch(known, one, following):
                is_told = skipped.issuperset(itertools.islice(passed, max(0, place_of(following) - place_of(one) - 1)))
            else:
                is_told = next(passed) in skipped or known[following].frames[0] <= max(known[one].frames, default=-1) + 1
            if not is_told:
                faults.append(f"{watch.name} after {one}")
    return none_of(faults, f"{sum(len(it.skips) for it in record.watches)} skips")


def order_increases_and_no_picture_repeats(record):
    known, faults, changes = record.generations(), [], 0
    for watch in record.watches:
        latest, numbers = -1, [it.number for it in watch.plays]
        for one, following in zip([None, *numbers], numbers):
            generation = known[following]
            if one and epoch_of(one) == epoch_of(following):
                is_in_order = one < following
            elif one and is_same_epoch(known, one, following):
                # A picture may lie across the two.
                is_in_order = place_of(one) < place_of(following) and min(generation.frames, default=latest) >= latest + generation.keyframe
            else:
                changes += bool(one)
                is_in_order = generation.keyframe and generation.frames[0] > latest
                is_in_order &= not one or known[one].epoch <= generation.epoch
            latest = max([latest, *generation.frames])
            if not is_in_order:
                faults.append(f"{watch.name} at {following}")
    return none_of(faults, f"{changes} changes of origin or rendition, each at a keyframe")


def is_waking(screen, moment):
    return any(fault == "pause" and start < moment < end + WAKING_S for fault, (start, end) in zip(screen.faults, screen.absences))


def ages_on_screen(record, as_it_wakes):
    """Which sightings were too old, and the evidence."""
    seen = [(it.name, at, at - record.offered[frame]) for it in record.screens for at, frame, _ in it.sightings if is_waking(it, at) == as_it_wakes]
    faults = [f"{name} showed a picture {age:.2f} s old at {at - record.began:.1f} s" for name, at, age in seen if not 0 < age <= MAX_DELAY_S]
    return faults, f"{len(seen)} sightings in {len(record.screens)} tabs, the oldest {max((age for *_, age in seen), default=0):.2f} s"


def screens_go_forward_and_are_never_late(record):
    faults, evidence = ages_on_screen(record, as_it_wakes=False)
    for screen in record.screens:
        for (_, before, _), (at, frame, _) in itertools.pairwise(screen.sightings):
            if frame < before:
                faults.append(f"{screen.name} showed frame {frame} after {before}, at {at - record.began:.1f} s")
        faults += [f"{screen.name} showed nothing"] * (not screen.sightings)
    return none_of(faults, evidence)


def nor_late_as_a_paused_browser_wakes(record):
    return none_of(*ages_on_screen(record, as_it_wakes=True))


def homes(record):
    return [it for it in record.watches if it.has_udp]


def no_viewer_gives_up_or_dies(record):
    """We end each by SIGKILL or SIGTERM."""
    return none_of([f"{it.name} ended with {it.exit_code}" for it in record.watches if it.exit_code not in (0, -9)], f"{len(record.watches)} viewers")


def homes_decode_under_churn(record):
    owed = [it for it in homes(record) if not (it.role == "crowd" and it.was_told_to_wait)]
    idle = [it.name for it in owed if not it.plays and it.stopped - it.started > 15 and not it.absences]
    held, evidence = enough(tally(record, homes(record)))
    return held and not idle, evidence + (f"; never began: {idle}" if idle else "")


def either_release_decodes(record):
    held, evidence = zip(*(enough(tally(record, [it for it in homes(record) if it.is_other_release == other])) for other in (False, True)))
    return all(held), f"ours {evidence[0]}; the other {evidence[1]}"


def offices_decode_from_the_edge(record):
    offices = [it for it in record.watches if it.role == "office"]
    counts = tally(record, offices)
    held, evidence = enough(counts)
    return held and len(counts) == len(offices), evidence


def screens_move_between_faults(record):
    """A picture is frozen for as long as it has stood beyond half a second."""
    shares = {}
    for screen in record.screens:
        times = screen.moves() + [screen.stopped]
        moments = [(a + step / 100, step) for a, b in itertools.pairwise(times) for step in range(round((b - a) * 100))]
        judged = [step <= 50 for at, step in moments if is_showing(screen, at, at) and not is_excused(record, screen, at)]
        shares[screen.name] = (sum(judged), len(judged))
    return enough(shares)


def each_origin_keeps_its_cap(record):
    held, evidence = zip(*(within_limit(record.wires[name], CAP_KBPS) for name in ("first", "standby")))
    return all(held), " | ".join(evidence)


def nothing_plays_before_it_is_durable(record):
    known = record.generations()
    return none_of([it.number for it in plays(record) if it.first_byte < known[it.number].durable], f"{len(plays(record))} plays")


def no_number_is_reissued(record):
    """The other origin's log may have a copy, with the same hash."""
    logged = Counter((it.number, life.side) for life in record.lives for it in life.generations)
    issued = Counter(number for number, _ in {(it.number, it.signed_hash) for life in record.lives for it in life.generations})
    is_signer = lambda number, side: int(number[13], 16) // 8 == side
    faults = [it for it in issued if issued[it] > 1] + [it for it, count in logged.items() if count > 1 and is_signer(*it)]
    faults += [f"verify refuses the {it.disk} disk" for it in record.lives if not it.verifies]
    runs = {epoch_of(it)[0] for it in issued}
    return none_of(faults, f"{len(issued)} numbers in {len(runs)} runs, over disks: {', '.join(it.disk for it in record.lives)}")


def through_the_faults(record):
    """Not a promise."""
    return enough(tally(record, homes(record), excusing=False))
