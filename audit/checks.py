"""One check for each promise. It reads the record, and returns whether it held and the evidence."""

import itertools
import math
from collections import Counter

from actors import STALL_S
from broadcast import CAP_KBPS, CHURN_BEGINS, CROWD_COMES, CROWD_GOES, LIMITED_KBPS

MAX_DELAY_S = 8
SHARE = 0.99
# Our reading of "within a few seconds" in docs/broadcaster/operating.md.
RESUME_S = 5
LONGEST_GENERATION = 32 * 1175
SEALED_MESSAGE = 9
# IP and UDP headers, the seal, a status and one manifest. Coded packets are longer.
SHORTEST_NEWS = 28 + 22 + 17 + 125


def plays(record):
    return [play for watch in record.watches for play in watch.plays]


def none_of(faults, evidence):
    return not faults, f"{len(faults)} faults, the first {faults[0]}; {evidence}" if faults else evidence


def present(watch, start, end):
    """It had begun to play by `start`, and we did nothing to it until `end`."""
    begun = watch.plays and watch.plays[0].first_byte <= start
    return begun and end <= (watch.stopped or math.inf) and all(b <= start or end <= a for a, b in watch.absences)


def tally(record, watches, start, end):
    """Played and due, by viewer. A generation is due if the viewer was there for all of its 8 s."""
    period = [it for it in record.generations().values() if start <= it.entered < end]
    counts = {}
    for watch in watches:
        due = {it.number for it in period if present(watch, it.entered, it.entered + MAX_DELAY_S)}
        if due:
            counts[watch.name] = (len(due & {play.number for play in watch.plays}), len(due))
    return counts


def enough(counts):
    if not counts:
        return False, "nothing was due"
    played, due = map(sum, zip(*counts.values()))
    name, (least, of) = min(counts.items(), key=lambda it: it[1][0] / it[1][1])
    evidence = f"{played} of {due} ({played / due:.2%}) in {len(counts)} tallies; worst {name}, {least} of {of}"
    return played >= SHARE * due, evidence


def within_limit(wire, kbps, seconds=1):
    packets, oldest, held, peak = wire["packets"], 0, 0, 0
    for at, length, _ in packets:
        held += length
        while packets[oldest][0] < at - seconds:
            held -= packets[oldest][1]
            oldest += 1
        peak = max(peak, held)
    used = peak * 8 / (kbps * 1000 * seconds)
    span = "second" if seconds == 1 else f"{seconds} s"
    evidence = f"fullest {span} {used:.1%} of {kbps} kbit/s; {len(packets)} packets, {wire['missed']} not captured"
    return 0 < used <= 1 and not wire["missed"], evidence


def played_bytes_are_the_input(record):
    known = record.generations()
    faults = [f"{it.number} is not the next input" for it in known.values() if not it.is_input]
    return plays_are_originals(record, known, faults)


def plays_are_originals(record, known, faults):
    for play in plays(record):
        original = known.get(play.number)
        if not original or (play.content, play.claimed_hash) != (original.content, original.signed_hash):
            faults.append(f"{play.number} differs")
    for watch in record.watches:
        # A kill can fall between a generation and its event.
        if abs(watch.stray_bytes) > (LONGEST_GENERATION if watch.exit_code == -9 else 0):
            faults.append(f"{watch.name} has {watch.stray_bytes} bytes without events")
    return none_of(faults, f"{len(plays(record))} plays of {len(known)} generations")


def skips_are_reported(record):
    faults = []
    for watch in record.watches:
        told = sorted([play.number for play in watch.plays] + watch.skips)
        for one, following in itertools.pairwise(told):
            if one[:-10] == following[:-10] and int(following[-10:]) != int(one[-10:]) + 1:
                faults.append(f"{watch.name} after {one}")
    return none_of(faults, f"{sum(len(it.skips) for it in record.watches)} skips")


def order_increases_from_a_keyframe(record):
    known, faults = record.generations(), []
    watches = [it for it in record.watches if it.plays]
    for watch in watches:
        if not known[watch.plays[0].number].keyframe:
            faults.append(f"{watch.name} began without a keyframe")
        for one, following in itertools.pairwise(watch.plays):
            if one.number >= following.number or known[one.number].entered > known[following.number].entered:
                faults.append(f"{watch.name} after {one.number}")
    return none_of(faults, f"{len(watches)} viewers")


def said_late(watch):
    """A viewer that we stop just after a write cannot tell that it was in time. Only our own reading judges that one."""
    was_stopped_after = lambda play: any(abs(start - play.last_byte) < 0.5 for start, _ in watch.absences)
    return [f"{watch.name} wrote {it.number} late" for it in watch.plays if it.is_said_late and not was_stopped_after(it)]


def nothing_plays_late(record):
    known = record.generations()
    delays = sorted(play.last_byte - known[play.number].entered for play in plays(record))
    faults = [fault for watch in record.watches for fault in said_late(watch)]
    held, evidence = none_of(faults, f"median {delays[len(delays) // 2]:.2f} s, worst {delays[-1]:.3f} s")
    return held and delays[-1] <= MAX_DELAY_S, evidence


def viewers_decode_under_churn(record):
    regulars = [it for it in record.watches if it.role in ("regular", "limited")]
    idle = [it.name for it in regulars if not it.plays or it.plays[0].first_byte > record.began + CHURN_BEGINS + 5]
    held, evidence = enough(tally(record, record.watches, record.began, record.began + CROWD_COMES))
    return held and not idle, evidence + (f"; not begun in time: {idle}" if idle else "")


def the_cap_holds_in_every_second(record):
    return within_limit(record.origin_wire, CAP_KBPS)


def an_upload_limit_holds_in_every_second(record):
    return within_limit(record.limited_wire, LIMITED_KBPS)


def the_excess_is_queued(record):
    crowd = [it for it in record.watches if it.role == "crowd"]
    outside = [it for it in crowd if not it.plays]
    told = sum(it.was_told_to_wait for it in outside)
    return 0 < told == len(outside), f"{len(outside)} of {len(crowd)} never played, and {told} of those were told to wait"


def crowd_tally(record, came_first):
    start, end = record.began + CROWD_COMES, record.began + CROWD_GOES
    return tally(record, [it for it in record.watches if (it.started < start) == came_first], start, end)


def a_crowd_costs_current_viewers_nothing(record):
    counts = crowd_tally(record, came_first=True)
    held, evidence = enough(counts)
    untouched = [counts[it.name] for it in record.watches if it.name in counts and not it.absences]
    return held and all(played >= SHARE * due for played, due in untouched), evidence


def those_let_in_from_a_crowd_decode(record):
    return enough(crowd_tally(record, came_first=False))


def nothing_plays_before_it_is_durable(record):
    known = record.generations()
    early = [play.number for play in plays(record) if play.first_byte < known[play.number].durable]
    played = {play.number for play in plays(record)}
    stalled = sum(it.durable - it.entered >= STALL_S and it.number in played for it in known.values())
    held, evidence = none_of(early, f"{stalled} of those played had waited {STALL_S} s for a sync")
    return held and stalled > 0, evidence


def nothing_leaves_before_the_first_sync(record):
    """Links are encrypted, so a generation can be told on the wire only while there is no other."""
    faults = []
    for life in record.lives:
        durable = life.generations[0].durable
        before = [it for it in record.origin_wire["packets"] if life.started < it[0] < durable]
        sealed = [length for _, length, kind in before if kind == SEALED_MESSAGE]
        faults += [f"{length} bytes with the {life.disk} disk" for length in sealed if length >= SHORTEST_NEWS]
    held, evidence = none_of(faults, f"{len(sealed)} messages left during the stalled first sync")
    return held and len(sealed) > 0, evidence


def no_number_is_reissued(record):
    issued = Counter(it.number for life in record.lives for it in life.generations)
    disks = ", ".join(life.disk for life in record.lives)
    return none_of([it for it in issued if issued[it] > 1], f"{len(issued)} numbers over disks: {disks}")


def the_log_survives_a_kill(record):
    faults = [f"verify refuses the {life.disk} disk" for life in record.lives if not life.verifies]
    kept = []
    for before, life in itertools.pairwise(record.lives):
        if life.disk in ("kept", "stalling"):
            kept += [(it.number, life) for it in before.generations if it.durable < math.inf]
    faults += [f"{number} is gone" for number, life in kept if number not in life.on_disk]
    return none_of(faults, f"{len(kept)} synced generations looked for after a restart")


def sound_restarts(record):
    return [life for life in record.lives[1:] if life.disk != "stalling"]


def viewers_resume_after_a_restart(record):
    slowest = {}
    for life in sound_restarts(record):
        new = {it.number for it in life.generations}
        waiting = [it for it in record.watches if present(it, life.started, life.started + RESUME_S)]
        resumed = [next((play.first_byte for play in it.plays if play.number in new), math.inf) for it in waiting]
        slowest[life.disk] = max(resumed) - life.started
    return max(slowest.values()) <= RESUME_S, "slowest: " + ", ".join(f"{k} {s:.1f} s" for k, s in slowest.items())


def viewers_decode_between_restarts(record):
    """From when they should have resumed until 2 s before the next fault, which takes what is in flight."""
    counts = {}
    for life in sound_restarts(record):
        struck = life.absences[0][0] if life.absences else life.killed
        period = tally(record, record.watches, life.started + RESUME_S, struck - 2)
        counts |= {f"{name} ({life.disk})": count for name, count in period.items()}
    return enough(counts)


def viewers_play_to_the_end_and_leave(record):
    stayed, last = [it for it in record.watches if not it.stopped], record.lives[-1].generations[-1].number
    faults = [it.name for it in stayed if it.exit_code or not it.plays or it.plays[-1].number != last]
    return none_of(faults, f"{len(stayed)} viewers")


def through_the_faults(record):
    """Not a promise."""
    return enough(tally(record, record.watches, record.lives[0].killed - MAX_DELAY_S, record.lives[-1].started))
