"""Checks of what browsers hand to their decoders, of browsers that fail, and of servers that ail."""

import itertools
import math

from actors import FPS, SLOW_SYNC_S
from checks import MAX_DELAY_S, RESUME_S, SHARE, enough, none_of, present, within_limit

from .checks import EDGE_RESUME_S, frames_of, is_excused, tally
from .claims import faults
from .internet import RELAY_KBPS

# No document gives this. It is from the moment at which the page runs, and so leaves out the browser's own start.
FIRST_PICTURE_S = 10


def frames_by_samples(record):
    return {chunk.samples: chunk.frames for life in record.lives for it in life.generations for chunk in it.chunks}


def frames_in(handed, known):
    return [frame for _, samples in handed for frame in known.get(samples, [])]


def browsers_decode_only_the_origins_bytes_in_order(record):
    known, wrong = frames_by_samples(record), []
    for screen in record.screens:
        for handed in (screen.appended, screen.sounded):
            wrong += [f"{screen.name} had foreign samples at {at - record.began:.1f} s" for at, it in handed if it not in known]
            wrong += [f"{screen.name} had frame {b} after {a}" for a, b in itertools.pairwise(frames_in(handed, known)) if b <= a]
        wrong += [f"{screen.name} had nothing"] * (not screen.appended)
    return none_of(wrong, f"{sum(len(it.appended) for it in record.screens)} chunks in {len(record.screens)} browsers")


def browser_tally(record, screens, start=0, end=math.inf):
    """Frames handed to the decoders with their sound, and due by the same rule as an app's."""
    known, counts = frames_by_samples(record), {}
    for screen in screens:
        begun = screen.appended[0][0] if screen.appended else screen.opened + FIRST_PICTURE_S
        is_there = lambda at: begun <= at <= screen.stopped - MAX_DELAY_S and all(b <= at or at + MAX_DELAY_S <= a for a, b in screen.absences)
        due = {frame for frame, at in enumerate(record.offered) if start <= at < end and is_there(at) and not is_excused(record, screen, at)}
        if due:
            counts[screen.name] = (len(due.intersection(frames_in(screen.appended, known), frames_in(screen.sounded, known))), len(due))
    return counts


def either_browser_decodes_under_churn(record):
    makes = {make: enough(browser_tally(record, [it for it in record.screens if it.browser == make])) for make in ("chromium", "firefox")}
    return all(held for held, _ in makes.values()), "; ".join(f"{make} {evidence}" for make, (_, evidence) in makes.items())


def browsers_show_a_picture_soon_after_the_page_runs(record):
    waits = sorted((it.sightings[0][0] if it.sightings else math.inf) - it.opened for it in record.screens)
    return waits[-1] <= FIRST_PICTURE_S, ", ".join(f"{it:.1f}" for it in waits) + " s"


def browsers_move_again_after_a_pause_or_a_cut(record):
    """The picture must be moving, whatever it first did with what it had in hand."""
    waits = {}
    for screen in record.screens:
        for fault, (start, end) in zip(screen.faults, screen.absences):
            times = [end, *(at for at in screen.moves() if at > end), math.inf]
            stills = [b for a, b in itertools.pairwise(times) if a < end + RESUME_S and b - a > 1]
            waits[f"{screen.browser} {fault} {end - start:.0f} s"] = max(stills, default=end) - end
    return max(waits.values()) <= RESUME_S, ", ".join(f"{name} {wait:.1f} s" for name, wait in waits.items())


def the_bitrate_swung(record):
    """Not a claim, but the others prove less without it."""
    sizes = {}
    for generation in record.lives[0].generations:
        period = int(generation.entered - record.began) // 5
        sizes[period] = sizes.get(period, 0) + generation.length * 8 / 5_000
    least, *_, most = sorted(list(sizes.values())[1:-1])
    return most > 4 * least, f"from {least:.0f} to {most:.0f} kbit/s, over 5 s"


def a_crowd_in_a_quiet_passage_waits_and_harms_nobody(record):
    crowd = [it for it in record.watches if it.role == "crowd"]
    start, end = crowd[0].started, crowd[0].stopped
    outside = [it for it in crowd if not it.plays]
    told = sum(it.was_told_to_wait for it in outside)
    before = tally(record, [it for it in record.watches if it.started < start], start, end)
    before |= browser_tally(record, [it for it in record.screens if it.started < start], start, end)
    held, evidence = zip(enough(before), enough(tally(record, crowd)))
    return (
        all(held) and all(played >= SHARE * due for played, due in before.values()) and 0 < told == len(outside),
        f"{len(outside)} of {len(crowd)} never played, and {told} were told to wait; current viewers {evidence[0]}; those let in {evidence[1]}",
    )


def newcomers_get_in_past_a_starved_tracker(record):
    waits = [(it.plays[0].first_byte if it.plays else math.inf) - it.started for it in record.watches if it.role == "newcomer"]
    return max(waits) <= FIRST_PICTURE_S, ", ".join(f"{it:.1f}" for it in waits) + " s"


def the_relay_keeps_its_cap(record):
    return within_limit(record.wires["relay"], RELAY_KBPS)


def a_slow_disk_costs_no_video(record):
    slow = [it for it in record.lives[0].generations if it.durable - it.entered > SLOW_SYNC_S and it.entered < record.faults[0].start]
    held, evidence = enough(tally(record, record.watches, slow[0].entered, slow[-1].entered, excusing=False))
    return held and len(slow) > 50, f"{len(slow)} generations waited over {SLOW_SYNC_S} s; {evidence}"


def everyone_resumes_when_an_ailing_origin_recovers(record):
    """From then on, each must be given what is made."""
    known, waits = record.generations(), {}
    for fault in faults(record, "slow", "outage"):
        period = [frame for frame, at in enumerate(record.offered) if fault.end <= at < fault.end + 15]
        late = []
        for watch in record.watches:
            if present(watch, fault.start, fault.end + 15 + MAX_DELAY_S):
                missed = set(period) - frames_of(watch, known)
                late.append(((max(missed, default=period[0]) - period[0]) / FPS, RESUME_S if watch.has_udp else EDGE_RESUME_S))
        played, due = map(sum, zip(*tally(record, record.watches, fault.start, fault.end, excusing=False).values()))
        waits[f"{fault.name}, and apps played {played / due:.0%} meanwhile"] = max(late, key=lambda it: it[0] / it[1])
    return all(wait <= most for wait, most in waits.values()), "; ".join(f"{name}: {wait:.1f} s" for name, (wait, _) in waits.items())


def a_full_disk_stops_the_origin_and_it_says_why(record):
    filled = next(it.start for it in record.faults if it.name == "its disk filled")
    full = next(it for it in record.lives if it.disk == "full")
    stopped = next(it for it in record.lives if it.side == full.side and it.started < filled < it.killed)
    freed = next(it for it in record.lives if it.disk == "freed")
    evidence = f"it ended with {stopped.exit_code}, and with room again it signed {len(freed.generations)} generations"
    return stopped.exit_code == 1 and "free some space" in stopped.said and bool(freed.generations), evidence


def those_who_want_no_peers_meet_none(record):
    held, evidence = enough(tally(record, [it for it in record.watches if it.role == "private"]))
    return held and record.stray_packets == 0, f"{record.stray_packets} packets to or from other viewers; the app played {evidence}"


def a_symmetric_nat_is_served(record):
    return enough(tally(record, [it for it in record.watches if it.role == "symmetric"]))
