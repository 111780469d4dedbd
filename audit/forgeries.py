"""Each check, with the least change to a record that must make it fail."""

import checks
import far_checks
from broadcast import CAP_KBPS, CROWD_COMES, LIMITED_KBPS


def longest(record):
    return max(record.watches, key=lambda it: len(it.plays))


def alter_a_play(record):
    longest(record).plays[9].content = "other bytes"


def drop_a_play_silently(record):
    del longest(record).plays[9]


def repeat_a_play(record):
    longest(record).plays.insert(9, longest(record).plays[9])


def delay_a_play(record):
    play = longest(record).plays[9]
    play.last_byte = record.generations()[play.number].entered + 8.001


def lose_one_in_fifty(record):
    for watch in record.watches:
        del watch.plays[1::50]


def starve_one_regular(record):
    known, watch = record.generations(), next(it for it in record.watches if it.role == "limited")
    watch.plays = [it for it in watch.plays if not 10 < known[it.number].entered - record.began - CROWD_COMES < 11]


def burst(wire, kbps, seconds=1):
    """Just too much, half on each side of a whole second, and far from any other packet."""
    edge, half = int(wire["packets"][-1][0]) + 19, kbps * 1000 * seconds // 16
    wire["packets"] += [(edge - 0.4, half, 9), (edge + 0.4, half + 1, 9)]


def ignore_a_newcomer(record):
    watch = next(it for it in record.watches if it.role == "crowd")
    watch.plays, watch.was_told_to_wait = [], False


def sync_after_playing(record):
    play = longest(record).plays[9]
    record.generations()[play.number].durable = play.first_byte + 0.001


def leak_a_manifest(record):
    early = record.lives[-1].generations[0].durable - 0.001
    record.origin_wire["packets"].append((early, checks.SHORTEST_NEWS, checks.SEALED_MESSAGE))


def reissue_a_number(record):
    record.lives[2].generations[0].number = record.lives[0].generations[0].number


def lose_a_record(record):
    record.lives[1].on_disk.discard(record.lives[0].generations[9].number)


def resume_slowly(record):
    for play in checks.plays(record):
        play.first_byte += checks.RESUME_S


def hang_at_the_end(record):
    next(it for it in record.watches if not it.stopped).exit_code = -9


FORGERIES = {
    checks.played_bytes_are_the_input: alter_a_play,
    checks.skips_are_reported: drop_a_play_silently,
    checks.order_increases_from_a_keyframe: repeat_a_play,
    checks.nothing_plays_late: delay_a_play,
    checks.viewers_decode_under_churn: lose_one_in_fifty,
    checks.the_cap_holds_in_every_second: lambda record: burst(record.origin_wire, CAP_KBPS),
    checks.the_excess_is_queued: ignore_a_newcomer,
    checks.a_crowd_costs_current_viewers_nothing: starve_one_regular,
    checks.those_let_in_from_a_crowd_decode: lose_one_in_fifty,
    checks.nothing_plays_before_it_is_durable: sync_after_playing,
    checks.nothing_leaves_before_the_first_sync: leak_a_manifest,
    checks.no_number_is_reissued: reissue_a_number,
    checks.the_log_survives_a_kill: lose_a_record,
    checks.viewers_resume_after_a_restart: resume_slowly,
    checks.viewers_decode_between_restarts: lose_one_in_fifty,
    checks.an_upload_limit_holds_in_every_second: lambda record: burst(record.limited_wire, LIMITED_KBPS),
    checks.viewers_play_to_the_end_and_leave: hang_at_the_end,
}

FAR_FORGERIES = FORGERIES | {
    far_checks.viewers_resume_after_a_cut_or_a_pause: resume_slowly,
    far_checks.viewers_decode_between_cuts_and_pauses: lose_one_in_fifty,
    far_checks.losing_all_the_origins_neighbours_costs_little: lose_one_in_fifty,
}
