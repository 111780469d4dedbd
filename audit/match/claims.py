"""What the documents claim for the standby, the edge and renditions, beyond the five promises."""

import itertools
import math
from dataclasses import replace

from checks import RESUME_S, SHARE, enough, none_of, present, within_limit

from .checks import EDGE_RESUME_S, frames_of, homes, is_showing, tally
from .record import epoch_of

# In docs/broadcaster/operating.md.
TAKEOVER_S = 3
# No document gives these. They are what the project's own test of renditions allows.
SWITCH_FREEZE_S, STEP_UP_S = 2, 45
# The news of a takeover waits for the next heartbeat, which may be lost, and then has to cross to the other origin.
HANDOVER_S = 0.15


def faults(record, *kinds):
    return [it for it in record.faults if it.kind in kinds]


def longest_gap(times, start, end):
    """Of those that overlap the period."""
    return max(b - a for a, b in itertools.pairwise([*times, math.inf]) if b > start and a < end)


def gaps(record, fault, has_udp, within):
    """For how long each screen stood still, and each player was given nothing, in the time after a fault."""
    start, end = fault.start, fault.end + within
    concerns = lambda it: it.has_udp == has_udp and it.address not in fault.spares
    screens = [it.moves() for it in record.screens if concerns(it) and is_showing(it, start, end + within)]
    players = [[play.last_byte for play in it.plays] for it in record.watches if concerns(it) and present(it, start, end + within)]
    return [max((longest_gap(it, start, end) for it in kind), default=0) for kind in (screens, players)]


def listed(measured):
    return "; ".join(f"{name} {screen:.1f} and {player:.1f} s" for name, (screen, player) in measured.items())


def slowed_with(record, fault):
    """The addresses whose lines slowed at the same moment."""
    everyone = {it.address for it in record.watches + record.screens}
    return {address for it in faults(record, "downlink") if abs(it.start - fault.start) < 1 for address in everyone - it.spares}


def pictures_move_within_three_seconds_of_a_takeover(record):
    takeovers = [replace(it, spares=slowed_with(record, it)) for it in faults(record, "takeover", "partition")]
    return move_in_time(record, takeovers)


def and_as_soon_on_lines_that_slow_at_that_moment(record):
    return move_in_time(record, faults(record, "downlink")[-1:])


def move_in_time(record, after):
    measured = {f"{it.name} at {it.start - record.began:.0f}": gaps(record, it, True, RESUME_S) for it in after}
    return max(map(max, measured.values())) <= TAKEOVER_S, f"longest still, on screen and to a player: {listed(measured)}"


def and_as_soon_for_those_who_have_only_the_edge(record):
    alone = [it for it in faults(record, "takeover", "partition") if all(abs(it.start - other.start) > 1 for other in faults(record, "edge"))]
    measured = {f"at {it.start - record.began:.0f}": gaps(record, it, False, EDGE_RESUME_S) for it in alone}
    return max(map(max, measured.values())) <= TAKEOVER_S, f"longest still, on screen and to a player: {listed(measured)}"


def both_sides_of_a_split_go_on(record):
    measured = {it.name: gaps(record, it, True, RESUME_S) for it in faults(record, "split")}
    return max(map(max, measured.values())) <= RESUME_S, f"longest still, on screen and to a player: {listed(measured)}"


def clean_handovers(record):
    """The spans in which both signed, or nearly, as an origin that we had slowed was replaced once and stopped at once."""
    for fault in faults(record, "slow"):
        sides = [[it.durable for life in record.lives if life.side == side for it in life.generations if fault.start <= it.durable <= fault.end] for side in (0, 1)]
        if all(sides):
            old, new = sorted(sides, key=min)
            if max(old) - min(new) <= HANDOVER_S:
                yield sorted([max(old), min(new)])


def one_origin_broadcasts_once_they_hear_each_other(record):
    """Both may sign while they are parted or one is away, and for a moment afterwards."""
    apart = [absence for life in record.lives for absence in life.absences] + record.partitions
    seconds = [{int(it.durable) for life in record.lives if life.side == side for it in life.generations if it.durable < math.inf} for side in (0, 1)]
    both = [it for it in seconds[0] & seconds[1] if not any(a - 1 <= it <= b + TAKEOVER_S for a, b in apart)]
    both = [it for it in both if not any(it <= life.killed < it + 1 for life in record.lives)]
    both = [it for it in both if not any(int(a) <= it <= b for a, b in clean_handovers(record))]
    return none_of([f"both at {it - record.began:.0f} s" for it in sorted(both)], f"they signed in {len(seconds[0])} and {len(seconds[1])} seconds")


def newcomers_get_in_while_the_first_origin_is_lost(record):
    waits = {
        ("by UDP" if it.has_udp else "with no UDP"): (it.plays[0].first_byte if it.plays else math.inf) - it.started
        for it in record.watches
        if it.role == "newcomer"
    }
    return max(waits.values()) <= EDGE_RESUME_S, ", ".join(f"{how} in {wait:.1f} s" for how, wait in waits.items())


def the_edge_keeps_its_budget(record):
    return within_limit(record.wires["edge"], record.budget_kbps, seconds=10)


def offices_come_back_after_each_fault(record):
    slowest = {}
    for fault in faults(record, "takeover", "edge"):
        end = max(it.end for it in record.faults if abs(it.start - fault.start) < 1)
        first = next(frame for frame, at in enumerate(record.offered) if at > fault.start + 2)
        known, offices = record.generations(), [it for it in record.watches if it.role == "office"]
        resumed = [[it.first_byte for it in watch.plays if max(known[it.number].frames, default=0) >= first] for watch in offices]
        resumed += [[at for at, frame, _ in it.sightings if frame >= first] for it in record.screens if not it.has_udp]
        slowest[f"{fault.kind} at {fault.start - record.began:.0f}"] = max(min(it, default=math.inf) for it in resumed) - end
    return max(slowest.values()) <= EDGE_RESUME_S, "slowest: " + ", ".join(f"{k} {s:.1f} s" for k, s in slowest.items())


def a_lying_edge_gets_nothing_played(record):
    known = record.generations()
    wrong = [play.number for it in record.watches for play in it.plays if play.content != known[play.number].content]
    held, evidence = none_of(wrong, f"we were served {record.lies_seen} altered object ourselves")
    return held and record.lies_seen > 0, evidence


def a_crowd_beyond_the_budget_waits_and_harms_nobody(record):
    crowd = [it for it in record.watches if it.role == "crowd"]
    start, end = crowd[0].started, crowd[0].stopped
    outside = [it for it in crowd if not it.plays]
    told = sum(it.was_told_to_wait for it in outside)
    before = tally(record, [it for it in record.watches if it.started < start and not it.absences], start, end)
    held, evidence = zip(enough(before), enough(tally(record, crowd)))
    is_unharmed = all(played >= SHARE * due for played, due in before.values())
    return (
        all(held) and is_unharmed and 0 < told == len(outside),
        f"{len(outside)} of {len(crowd)} never played, and {told} were told to wait; current viewers {evidence[0]}; those let in {evidence[1]}",
    )


def renditions_at(watch, start, end):
    return {epoch_of(it.number)[1] for it in watch.plays if start <= it.first_byte < end}


def a_slow_line_gets_a_softer_picture_and_then_the_best_again(record):
    fall, rise = faults(record, "downlink")[0], faults(record, "recovery")[0]
    slowed = [it for it in homes(record) if it.address not in fall.spares and present(it, fall.start, rise.start)]
    wrong = [f"{it.name} did not step down" for it in slowed if renditions_at(it, fall.start + RESUME_S, rise.start) - {2, 1}]
    stayed = [it for it in slowed if present(it, rise.start, rise.start + STEP_UP_S)]
    wrong += [f"{it.name} did not step up" for it in stayed if 0 not in renditions_at(it, rise.start, rise.start + STEP_UP_S)]
    still, _ = gaps(record, fall, True, rise.start - fall.start)
    held, evidence = none_of(wrong, f"{len(slowed)} slowed, {len(stayed)} stayed on; the tab stood still for {still:.1f} s")
    return held and bool(stayed) and still <= SWITCH_FREEZE_S, evidence


def a_pinned_viewer_keeps_its_rendition(record):
    pinned = next(it for it in record.watches if it.role == "pinned")
    played = renditions_at(pinned, pinned.started + 15, math.inf)
    return played == {2}, f"it played {played}, {len(frames_of(pinned, record.generations()))} frames"
