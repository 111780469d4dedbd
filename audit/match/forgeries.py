"""Each check of a match, with the least change to a record that must make it fail."""

import checks as plain
from forgeries import alter_a_play, burst, delay_a_play, longest, sync_after_playing

from . import checks, claims
from .record import epoch_of
from .stage import BUDGET_KBPS, CAP_KBPS


def first_change(record):
    """A viewer, and where in its plays another origin or rendition begins."""
    return next(
        (watch, nth)
        for watch in record.watches
        for nth in range(1, len(watch.plays))
        if epoch_of(watch.plays[nth - 1].number) != epoch_of(watch.plays[nth].number)
    )


def hide_a_gap_at_a_change(record):
    watch, nth = first_change(record)
    del watch.plays[nth - 2 : nth]


def repeat_a_picture_at_a_change(record):
    known, (watch, nth) = record.generations(), first_change(record)
    known[watch.plays[nth - 1].number].frames.append(known[watch.plays[nth].number].frames[0])


def show_an_old_picture(record):
    _, frame, height = record.screens[0].sightings[-1]
    record.screens[0].sightings.append((record.offered[frame] + 8.001, frame, height))


def lose_two_in_a_hundred(is_chosen):
    """Neighbouring generations can share a frame, so two are lost together."""

    def forge(record):
        for watch in filter(is_chosen, record.watches):
            watch.plays = [it for nth, it in enumerate(watch.plays) if nth % 100 > 1]

    return forge


def freeze(screen, start, seconds):
    screen.sightings = [it for it in screen.sightings if not start < it[0] < start + seconds]


def freeze_at(kind, seconds, screen=0):
    return lambda record: freeze(record.screens[screen], claims.faults(record, kind)[0].start, seconds)


def reissue_a_number(record):
    one, other = [life for life in record.lives if life.generations][:2]
    other.generations[0].number = one.generations[0].number


def sign_beside_the_other(record):
    one, other = (next(it for it in record.lives if it.side == side and it.generations) for side in (0, 1))
    other.generations[0].durable = one.generations[50].durable


def keep_a_newcomer_waiting(record):
    next(it for it in record.watches if it.role == "newcomer").started -= checks.EDGE_RESUME_S


def keep_an_office_away(record):
    fault = claims.faults(record, "edge")[0]
    freeze(record.screens[-1], fault.start, fault.end - fault.start + checks.EDGE_RESUME_S + 0.01)


def ignore_one_of_the_crowd(record):
    next(it for it in record.watches if it.role == "crowd" and not it.plays).was_told_to_wait = False


def unpin(record):
    play = next(it for it in record.watches if it.role == "pinned").plays[-1]
    play.number = longest(record).plays[99].number.replace("-r2", "")


FORGERIES = {
    checks.played_bytes_are_the_input: alter_a_play,
    checks.skips_are_reported: hide_a_gap_at_a_change,
    checks.order_increases_and_no_picture_repeats: repeat_a_picture_at_a_change,
    plain.nothing_plays_late: delay_a_play,
    checks.screens_go_forward_and_are_never_late: show_an_old_picture,
    checks.no_viewer_gives_up_or_dies: lambda record: setattr(record.watches[0], "exit_code", 1),
    checks.homes_decode_under_churn: lose_two_in_a_hundred(lambda it: it.has_udp),
    checks.either_release_decodes: lose_two_in_a_hundred(lambda it: it.is_other_release),
    checks.offices_decode_from_the_edge: lose_two_in_a_hundred(lambda it: not it.has_udp),
    checks.screens_move_between_faults: lambda record: freeze(record.screens[0], record.began + 16, 9),
    checks.each_origin_keeps_its_cap: lambda record: burst(record.wires["standby"], CAP_KBPS),
    checks.nothing_plays_before_it_is_durable: sync_after_playing,
    checks.no_number_is_reissued: reissue_a_number,
    claims.pictures_move_within_three_seconds_of_a_takeover: freeze_at("takeover", claims.TAKEOVER_S, screen=1),
    claims.one_origin_broadcasts_once_they_hear_each_other: sign_beside_the_other,
    claims.the_edge_keeps_its_budget: lambda record: burst(record.wires["edge"], BUDGET_KBPS, seconds=10),
    claims.offices_come_back_after_each_fault: keep_an_office_away,
}

STANDBY_FORGERIES = FORGERIES | {
    claims.and_within_five_for_those_who_have_only_the_edge: freeze_at("takeover", claims.EDGE_TAKEOVER_S, screen=-1),
    claims.both_sides_of_a_split_go_on: freeze_at("split", plain.RESUME_S),
    claims.newcomers_get_in_while_the_first_origin_is_lost: keep_a_newcomer_waiting,
}

LADDER_FORGERIES = FORGERIES | {
    claims.and_as_soon_on_lines_that_slow_at_that_moment: freeze_at("takeover", claims.TAKEOVER_S),
    claims.a_lying_edge_gets_nothing_played: alter_a_play,
    claims.a_crowd_beyond_the_budget_waits_and_harms_nobody: ignore_one_of_the_crowd,
    claims.a_slow_line_gets_a_softer_picture_and_then_the_best_again: freeze_at("downlink", claims.SWITCH_FREEZE_S),
    claims.a_pinned_viewer_keeps_its_rendition: unpin,
}
