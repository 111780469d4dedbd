#!/usr/bin/env python3
"""Writes 76 small scenarios, drawn at random, to find what the given ones do not show.

    draw-scenarios.py DIR               writes DIR/drawn-1.toml and so on, the same at every run
    draw-scenarios.py DIR FIRST LAST    writes those numbers instead

Each is a storm with the usual churn. The first 40 include origins that are far too small.
Numbers above 1000 add rough lines: bursty streams, competing TCP, mobile uplinks, downlinks too
slow for the stream, hiccups and pauses of the origin. They come with two made-up traces.
"""
import math
import pathlib
import random
import sys

DURATION_S = 90
FIRST_ROUGH = 1001
SPREADS = [
    "{ europe = 0.5, americas = 0.25, asia = 0.2, oceania = 0.05 }",
    "{ europe = 0.25, americas = 0.25, asia = 0.25, oceania = 0.25 }",
    "{ europe = 0.1, americas = 0.1, asia = 0.7, oceania = 0.1 }",
]
# The shares that are open, behind a cone NAT and behind a symmetric one.
NATS = [(1, 0, 0), (1, 0, 0), (0.25, 0.6, 0.15), (0.3, 0.45, 0.25), (0.1, 0.85, 0.05)]
ATTACKS = ["pollute", "pollute_sly", "blackhole", "hog"]
# Each with the length of its window.
DISASTERS = [
    (0, 'kind = "crash"\nshare = 0.05\npick = "top_uploaders"\nback_after_s = [5, 20]'),
    (0, 'kind = "crash"\nshare = 1.0\npick = "origin_neighbours"'),
    (5, 'kind = "throttle"\nshare = 0.2\nfactor = 0.25\nback_after_s = [10, 20]'),
    (0, 'kind = "partition"\nregion = "asia"\nback_after_s = [10, 10]'),
    (0, 'kind = "origin_crash"\nback_after_s = [5, 5]'),
    (2, 'kind = "leave"\nshare = 0.4'),
] + [None] * 3
STANDSTILLS = ['kind = "hiccup"', 'kind = "hiccup"\nregion = "europe"', 'kind = "origin_pause"']


def world(dice, bitrate, is_harsh, bursts):
    keyframes = dice.choice([1, 2, 2, 2, 4]), dice.choice([0.1, 0.15, 0.15, 0.25])
    if is_harsh:
        dice.randrange(6)  # A draw that is no longer used. Without it the journal's numbers would shift.
    streams = dice.choice([5, 8, 12.5, 12.5, 25] if is_harsh else [6, 12.5, 12.5, 25, 50])
    return f"""seed = 1
duration_s = {DURATION_S}
[stream]
bitrate_kbps = {bitrate}
keyframe_every_s = {keyframes[0]}
keyframe_share = {keyframes[1]}
{bursts}[origin]
cap_kbps = {int(bitrate * streams)}
region = "europe"
trackers = {dice.choice([0, 0, 0, 2])}
[network]
loss = {dice.choice([0.02, 0.05, 0.05, 0.05, 0.08])}
loss_burst = {dice.choice([1, 1, 4, 8])}
jitter_ms = {dice.choice([10, 10, 20, 40])}
regions = ["europe", "americas", "asia", "oceania"]
rtt_ms = [[30, 110, 200, 280], [110, 50, 170, 160], [200, 170, 70, 130], [280, 160, 130, 40]]
"""


def audience(dice, count, lines):
    storm = [15, 15 + dice.choice([15, 25, 40])]
    lines += f"cross_traffic = {dice.choice([0.3, 0.5, 0.5])}\n"
    lines += f"buffer_ms = {dice.choice([[50, 400], [50, 400], [20, 100], [200, 1000]])}\n"

    def group(name, share, key, join_s=storm):
        head = f'[[viewers]]\nname = "{name}"\ncount = {max(1, int(count * share))}\n'
        return f"{head}join_s = {join_s}\n{lines}{key}\n"

    yield group("regulars", 0.05, "", [0, 10])
    for nat, share in zip(["none", "cone", "symmetric"], dice.choice(NATS)):
        if share:
            yield group(f"nat_{nat}", share, f'nat = "{nat}"')
    if dice.random() < 0.3:
        yield group("metered", 0.08, 'behaviour = "freeload"')
    if dice.random() < 0.3:
        for attack in dice.sample(ATTACKS, dice.choice([1, 2, 4])):
            yield group(attack, dice.choice([0.01, 0.025]), f'behaviour = "{attack}"')


def faults(dice):
    for kind in ["crash", "pause", "cut"]:
        yield f'[[faults]]\nkind = "{kind}"\nduring_s = [10, {DURATION_S}]\n'
        yield "rate_per_min = 0.1\nback_after_s = [5, 20]\n"
    for disaster in dice.sample(DISASTERS, 2):
        start = dice.randint(45, 65)
        if disaster:
            yield f"[[faults]]\nduring_s = [{start}, {start + disaster[0]}]\n{disaster[1]}\n"


def rough_scenario(dice, bitrate, count, upload):
    bursts = dice.choice(["swing = 0.1", "swing = 0.21", "swing = 0.3", 'frames = "drawn.frames"'])
    low, high = upload
    if dice.random() < 0.5:
        upload = f"{{ p0 = {low // 4}, p10 = {low}, p50 = {high // 4}, p100 = {high} }}"
    regions = f"regions = {dice.choice(SPREADS)}\n"
    lines = f"upload_kbps = {upload}\n{regions}"
    lines += f"download_kbps = {{ p0 = {bitrate * 2}, p15 = {bitrate * 8}, p100 = 200_000 }}\n"
    lines += f"tcp_up = {dice.choice([0, 0.15, 0.3])}\ntcp_down = {dice.choice([0, 0.15, 0.3])}\n"
    yield world(dice, bitrate, False, bursts + "\n")
    yield from audience(dice, count, lines)
    for name, keys in [
        ("mobile", f'upload_kbps = {[low, high // 2]}\nuplink_trace = "drawn.up"'),
        ("slow", f"upload_kbps = [200, 600]\ndownload_kbps = {[bitrate * 0.4, bitrate * 0.95]}"),
    ]:
        if share := dice.choice([0, 0.05, 0.15]):
            yield f'[[viewers]]\nname = "{name}"\ncount = {int(count * share)}\njoin_s = [15, 40]\n'
            yield f'nat = "cone"\n{regions}{keys}\n'
    yield from faults(dice)
    start, length = dice.randint(45, 70), dice.choice([0.5, 1.5, 3])
    yield f"[[faults]]\n{dice.choice(STANDSTILLS)}\n"
    yield f"during_s = {[start, start]}\nback_after_s = {[length, length]}\n"


def frames(dice):
    """A minute of scenes of differing detail, each of which starts with a keyframe."""
    for _ in range(30):
        detail = dice.lognormvariate(0, 0.25)
        yield f"{int(80_000 * detail)},1\n"
        for _ in range(dice.randint(10, 90)):
            yield f"{int(8000 * detail * dice.lognormvariate(0, 0.5))},0\n"


def uplink(dice):
    """A minute in which the rate wanders by a factor of about two, with a few brief outages."""
    level = 0
    for tenth in range(600):
        level = 0.95 * level + dice.gauss(0, 0.2)
        count = 0 if tenth % 170 > 165 else round(40 * math.exp(level))
        yield from (f"{ms}\n" for ms in sorted(100 * tenth + dice.randint(1, 100) for _ in range(count)))


def scenario(number):
    dice, is_harsh = random.Random(number * 77), number <= 40
    bitrate = dice.choice([500, 800, 1200, 2000, 2000, 2000, 3000, 4000, 6000])
    scale = bitrate / 2000 * dice.choice([0.85, 1, 1, 1.2, 1.5])
    count = int(dice.choice([500, 900, 1300]) * (2000 / bitrate) ** 0.6)
    uplinks = dice.choice([(500, 20000), (500, 20000), (800, 20000), (1500, 10000), (300, 30000)])
    least_downlink = max(10000, int(bitrate * (3 if is_harsh else 1.7)))
    upload = [int(kbps * scale) for kbps in uplinks]
    if number >= FIRST_ROUGH:
        return "".join(rough_scenario(dice, bitrate, count, upload))
    lines = f"upload_kbps = {upload}\n"
    lines += f"download_kbps = [{least_downlink}, 100000]\nregions = {dice.choice(SPREADS)}\n"
    return "".join([world(dice, bitrate, is_harsh, ""), *audience(dice, count, lines), *faults(dice)])


if __name__ == "__main__":
    if len(sys.argv) not in (2, 4):
        sys.exit(__doc__)
    first, last = map(int, sys.argv[2:] or (1, 76))
    if last >= FIRST_ROUGH:
        for name, lines in [("drawn.frames", frames), ("drawn.up", uplink)]:
            pathlib.Path(sys.argv[1], name).write_text("".join(lines(random.Random(1))))
    for number in range(first, last + 1):
        pathlib.Path(sys.argv[1], f"drawn-{number}.toml").write_text(scenario(number))
