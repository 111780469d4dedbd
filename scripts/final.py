#!/usr/bin/env python3
"""Prints the scenario of the final, as it is played for real, for a crowd of any size.

The crowd joins in 90 s, behind NATs, with 5% loss and 30% failing each minute. At the peak the
origin and a tracker lose power, and then a fifth of the viewers leave.
"""

import argparse
import math
from dataclasses import dataclass

FULL_CROWD, FULL_REGULARS = 400_000, 3_000
# A smaller crowd keeps this one's cap, which is 12.5 streams: an origin needs several to seed any swarm.
LEAST_CROWD_FOR_CAP = 10_000
VIEWERS_PER_TRACKER = 25_000


@dataclass(frozen=True)
class Scale:
    """What goes with a bitrate, so that upload is as scarce as at 2 Mbit/s."""

    upload_kbps: list[int]
    full_cap_kbps: int


# An exact eighth of the uplinks would be too harsh, since control traffic does not shrink with the stream.
SCALES = {
    2_000: Scale(upload_kbps=[500, 20_000], full_cap_kbps=1_000_000),
    500: Scale(upload_kbps=[125, 5_000], full_cap_kbps=250_000),
    250: Scale(upload_kbps=[110, 2_300], full_cap_kbps=125_000),
}


def group(name: str, count: int, join_s: list[int], scale: Scale) -> str:
    return f"""
[[viewers]]
name = "{name}"
count = {count}
join_s = {join_s}
upload_kbps = {scale.upload_kbps}
cross_traffic = 0.5
nat = "cone"
regions = {{ europe = 0.5, americas = 0.25, asia = 0.2, oceania = 0.05 }}
"""


def browsers(count: int, scale: Scale) -> str:
    """They load the page from the origin, so they come before it dies."""
    keys = group("browsers", count, [20, 120], scale).replace('"cone"', '"none"')
    return f'{keys}transport = "webrtc"\n' if count else ""


def churn(kind: str) -> str:
    return f"""
[[faults]]
kind = "{kind}"
during_s = [30, 260]
rate_per_min = 0.1
back_after_s = [5, 20]
"""


def loss_of_power(trackers: int) -> str:
    return f"""
[[faults]]
kind = "origin_lost"
during_s = [130, 130]

[[faults]]
kind = "tracker_crash"
during_s = [130, 130]
share = {1 / trackers}
"""


def scenario(crowd: int, kbps: int, seed: int, tabs: int, by_hand: bool) -> str:
    scale, trackers = SCALES[kbps], math.ceil(crowd / VIEWERS_PER_TRACKER)
    regulars = group("regulars", math.ceil(FULL_REGULARS * crowd / FULL_CROWD), [0, 25], scale)
    audience = regulars + group("kickoff", crowd, [40, 130], scale) + browsers(tabs, scale)
    power = "" if by_hand else loss_of_power(trackers)
    return f"""# The final, for a crowd of {crowd:,} apps at {kbps} kbit/s.
#
# expect: served >= 0.99, on_time >= 0.995

seed = {seed}
duration_s = 260

[stream]
bitrate_kbps = {kbps}

[origin]
cap_kbps = {scale.full_cap_kbps * max(crowd, LEAST_CROWD_FOR_CAP) // FULL_CROWD}
region = "europe"
standby = true
trackers = {trackers}

[network]
loss = 0.05
jitter_ms = 10
regions = ["europe", "americas", "asia", "oceania"]
rtt_ms = [[30, 110, 200, 280], [110, 50, 170, 160], [200, 170, 70, 130], [280, 160, 130, 40]]
{audience}{churn("crash")}{churn("pause")}{churn("cut")}{power}
[[faults]]
kind = "leave"
during_s = [130, 250]
share = 0.2
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("viewers", type=int, help="how many join at kick-off")
    parser.add_argument("--kbps", type=int, choices=SCALES, default=500, help="the stream's bitrate")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--browsers", type=int, default=0, help="how many real Chromiums watch beside them")
    parser.add_argument("--by-hand", action="store_true", help="you will cut two machines' power yourself, at 130 s")
    options = parser.parse_args()
    if options.viewers < 1:
        parser.error("the crowd needs at least one viewer")
    print(scenario(options.viewers, options.kbps, options.seed, options.browsers, options.by_hand), end="")


main()
