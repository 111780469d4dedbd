"""Each check of a match, with the least change to a record that must make it fail."""

import checks as plain
from forgeries import alter_a_play, burst, delay_a_play, longest, sync_after_playing

from . import checks, claims, internet_checks
from .record import epoch_of
from .stage import CAP_KBPS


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
    other.generations[-1].number = one.generations[0].number


def sign_beside_the_other(record):
    one, other = (next(it for it in record.lives if it.side == side and it.generations) for side in (0, 1))
    other.generations[0].durable = one.generations[50].durable


def keep_a_newcomer_waiting(record):
    next(it for it in record.watches if it.role == "newcomer").started -= checks.EDGE_RESUME_S


def keep_an_office_away(record):
    fault = claims.faults(record, "edge")[0]
    freeze(next(it for it in record.screens if not it.has_udp), fault.start, fault.end - fault.start + checks.EDGE_RESUME_S + 0.01)


def ignore_one_of_the_crowd(record):
    next(it for it in record.watches if it.role == "crowd" and not it.plays).was_told_to_wait = False


def unpin(record):
    play = next(it for it in record.watches if it.role == "pinned").plays[-1]
    play.number = longest(record).plays[99].number.replace("-r2", "")


def hand_a_decoder_other_bytes(record):
    record.screens[0].appended[9] = (record.began, "other bytes")


def starve_firefox(record):
    for screen in record.screens:
        if screen.browser == "firefox":
            screen.appended = [it for nth, it in enumerate(screen.appended) if nth % 200 > 3]


def open_a_page_sooner(record):
    record.screens[0].opened = record.screens[0].sightings[0][0] - internet_checks.FIRST_PICTURE_S - 0.001


def keep_a_browser_away(record):
    screen = next(it for it in record.screens if it.absences)
    freeze(screen, screen.absences[0][1], plain.RESUME_S + 0.001)


def wake_to_an_old_picture(record):
    screen = next(it for it in record.screens if "pause" in it.faults)
    woke = screen.absences[screen.faults.index("pause")][1]
    frame = max(frame for frame, at in enumerate(record.offered) if at < woke - plain.MAX_DELAY_S)
    screen.sightings.append((woke, frame, 0))


def steady_the_bitrate(record):
    for generation in record.lives[0].generations:
        generation.length = 0


def keep_a_viewer_from_resuming(record):
    known, resumed = record.generations(), claims.faults(record, "slow")[0].end + plain.RESUME_S
    for watch in checks.homes(record):
        watch.plays = [it for it in watch.plays if not resumed < known[it.number].entered < resumed + 1]


def silence_the_origins(record):
    for life in record.lives:
        life.said = ""


FORGERIES = {
    checks.played_bytes_are_the_input: alter_a_play,
    checks.skips_are_reported: hide_a_gap_at_a_change,
    checks.order_increases_and_no_picture_repeats: repeat_a_picture_at_a_change,
    plain.nothing_plays_late: delay_a_play,
    checks.screens_go_forward_and_are_never_late: show_an_old_picture,
    checks.no_viewer_gives_up_or_dies: lambda record: setattr(record.watches[0], "exit_code", 1),
    checks.homes_decode_under_churn: lose_two_in_a_hundred(lambda it: it.has_udp),
    checks.either_release_decodes: lose_two_in_a_hundred(lambda it: it.is_other_release),
    checks.screens_move_between_faults: lambda record: freeze(record.screens[0], record.began + 16, 9),
    checks.each_origin_keeps_its_cap: lambda record: burst(record.wires["standby"], CAP_KBPS),
    checks.nothing_plays_before_it_is_durable: sync_after_playing,
    checks.no_number_is_reissued: reissue_a_number,
    claims.pictures_move_within_three_seconds_of_a_takeover: freeze_at("takeover", claims.TAKEOVER_S, screen=1),
    claims.one_origin_broadcasts_once_they_hear_each_other: sign_beside_the_other,
}

EDGE_FORGERIES = {
    checks.offices_decode_from_the_edge: lose_two_in_a_hundred(lambda it: not it.has_udp),
    claims.the_edge_keeps_its_budget: lambda record: burst(record.wires["edge"], record.budget_kbps, seconds=10),
    claims.offices_come_back_after_each_fault: keep_an_office_away,
}

STANDBY_FORGERIES = FORGERIES | EDGE_FORGERIES | {
    claims.and_as_soon_for_those_who_have_only_the_edge: freeze_at("takeover", claims.TAKEOVER_S, screen=-1),
    claims.both_sides_of_a_split_go_on: freeze_at("split", plain.RESUME_S),
    claims.newcomers_get_in_while_the_first_origin_is_lost: keep_a_newcomer_waiting,
}

LADDER_FORGERIES = FORGERIES | EDGE_FORGERIES | {
    claims.and_as_soon_on_lines_that_slow_at_that_moment: freeze_at("takeover", claims.TAKEOVER_S),
    claims.a_lying_edge_gets_nothing_played: alter_a_play,
    claims.a_crowd_beyond_the_budget_waits_and_harms_nobody: ignore_one_of_the_crowd,
    claims.a_slow_line_gets_a_softer_picture_and_then_the_best_again: freeze_at("downlink", claims.SWITCH_FREEZE_S),
    claims.a_pinned_viewer_keeps_its_rendition: unpin,
}

INTERNET_FORGERIES = FORGERIES | {
    internet_checks.the_bitrate_swung: steady_the_bitrate,
    internet_checks.browsers_decode_only_the_origins_bytes_in_order: hand_a_decoder_other_bytes,
    internet_checks.either_browser_decodes_under_churn: starve_firefox,
    internet_checks.browsers_show_a_picture_soon_after_the_page_runs: open_a_page_sooner,
}

# The screen that is frozen is a Chromium. Firefox can take 20 s to start, and a freeze before that is only a later start.
BROWSERS_FORGERIES = INTERNET_FORGERIES | {
    checks.screens_move_between_faults: lambda record: freeze(record.screens[0], record.began + 16, 18),
    checks.nor_late_as_a_paused_browser_wakes: wake_to_an_old_picture,
    internet_checks.browsers_move_again_after_a_pause_or_a_cut: keep_a_browser_away,
    internet_checks.a_crowd_in_a_quiet_passage_waits_and_harms_nobody: ignore_one_of_the_crowd,
}

AILING_FORGERIES = INTERNET_FORGERIES | EDGE_FORGERIES | {
    checks.screens_move_between_faults: lambda record: freeze(record.screens[0], record.began + 16, 12),
    claims.and_as_soon_for_those_who_have_only_the_edge: freeze_at("takeover", claims.TAKEOVER_S, screen=2),
    internet_checks.newcomers_get_in_past_a_starved_tracker: keep_a_newcomer_waiting,
    internet_checks.the_relay_keeps_its_cap: lambda record: burst(record.wires["relay"], internet_checks.RELAY_KBPS),
    internet_checks.a_slow_disk_costs_no_video: lose_two_in_a_hundred(lambda it: True),
    internet_checks.everyone_resumes_when_an_ailing_origin_recovers: keep_a_viewer_from_resuming,
    internet_checks.a_full_disk_stops_the_origin_and_it_says_why: silence_the_origins,
    internet_checks.those_who_want_no_peers_meet_none: lambda record: setattr(record, "stray_packets", 1),
    internet_checks.a_symmetric_nat_is_served: lose_two_in_a_hundred(lambda it: it.role == "symmetric"),
}
