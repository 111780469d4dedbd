#!/usr/bin/env python3
"""Prints where the time of a run on many machines went, from the folder of `swarmcast-lab merge --trace`."""

import argparse
import csv
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path

Row = dict[str, float]

# A join's steps, each by the column in which it ends.
STEPS = {
    "heard_server": "A server answers",
    "heard_viewer": "Another viewer answers",
    "first_video": "First packet of video",
    "first_verified": "First generation verified",
    "first_played": "First picture",
    "steady": "Steady picture",
}
# As in the report: a viewer that is stopped sooner than this, with no steady picture, says nothing about joining.
FAIR_CHANCE_S = 10
USES = {"computing_s": "Computing", "kernel_s": "Kernel", "disk_s": "Disk", "stolen_s": "Stolen", "idle_s": "Idle"}
LAST_SHARE = 0.01


def read(path: Path) -> list[Row]:
    """What never happened is at infinity."""
    with path.open(newline="") as file:
        return [{key: float(value or math.inf) for key, value in row.items()} for row in csv.DictReader(file)]


def table(head: list[str], rows: Iterable[list[str]]) -> str:
    lines = [head, ["---"] * len(head), *rows]
    return "".join(f"| {' | '.join(line)} |\n" for line in lines)


def quantiles(values: Iterable[float], shares: Iterable[float]) -> list[str]:
    ordered = sorted(values)
    found = (ordered[max(0, math.ceil(share * len(ordered)) - 1)] for share in shares)
    return [f"{value:.2f}" if math.isfinite(value) else "never" for value in found]


def had_fair_chance(viewer: Row) -> bool:
    stopped = min(viewer["first_fault"], viewer["ended"])
    return viewer["steady"] + 2 <= stopped or stopped - viewer["asked"] >= FAIR_CHANCE_S


def wait(viewer: Row, step: str = "steady") -> float:
    return viewer[step] - viewer["asked"]


def longest_step(viewer: Row) -> str:
    times = [viewer["asked"], *(viewer[step] for step in STEPS)]
    spans = {step: end - start for step, start, end in zip(STEPS, times, times[1:], strict=False) if start < math.inf}
    return max(spans, key=lambda step: spans[step])


def joins(viewers: list[Row]) -> str:
    shares = [0.5, 0.9, 0.99, 0.999, 1]
    rows = ([name, *quantiles((wait(it, step) for it in viewers), shares)] for step, name in STEPS.items())
    return table(["Seconds from asking", "Half", "90%", "99%", "99.9%", "Last"], rows)


def rush(crowd: list[Row], kickoff: float) -> str:
    steps, shares = {"asked": "Asked", **STEPS}, [0.5, 0.9, 0.99, 1]
    rows = ([name, *quantiles((it[step] - kickoff for it in crowd), shares)] for step, name in steps.items())
    return table(["Seconds from kick-off", "Half", "90%", "99%", "Last"], rows)


def machines(samples: list[Row], with_viewers: set[float], start: float, end: float) -> str:
    by_machine: dict[float, list[Row]] = defaultdict(list)
    for sample in samples:
        if start <= sample["at"] <= end:
            by_machine[sample["machine"]].append(sample)
    spent = {machine: {use: rows[-1][use] - rows[0][use] for use in USES} for machine, rows in by_machine.items()}
    busiest = min(with_viewers & set(spent), key=lambda machine: spent[machine]["idle_s"])
    groups = {
        "The origin's": {0.0},
        "Other servers'": set(spent) - with_viewers - {0.0},
        "Viewers'": with_viewers,
        "The busiest of those": {busiest},
    }
    rows = []
    for name, members in groups.items():
        sums = [sum(spent[machine][use] for machine in members & set(spent)) for use in USES]
        if sum(sums):
            rows.append([name, *(f"{part / sum(sums):.1%}" for part in sums)])
    return table([f"Machines, from {start:.0f} to {end:.0f} s", *USES.values()], rows)


def last_ones(viewers: list[Row], samples: list[Row]) -> str:
    late = {(it["machine"], int(it["at"])): it["late_packet_share"] for it in samples}

    def met_busy_machine(viewer: Row) -> bool:
        seconds = range(int(viewer["asked"]), int(viewer["asked"]) + FAIR_CHANCE_S)
        return statistics.fmean(late.get((viewer["machine"], second), 0) for second in seconds) > LAST_SHARE

    def took_longest(step: str) -> Callable[[Row], bool]:
        return lambda viewer: longest_step(viewer) == step

    last = sorted(viewers, key=wait)[-math.ceil(LAST_SHARE * len(viewers)) :]
    region = Counter(it["region"] for it in last).most_common(1)[0][0]
    tenth = Counter(it["asked"] // 10 for it in last).most_common(1)[0][0]
    upload = statistics.median(it["upload_kbps"] for it in viewers)
    traits: dict[str, Callable[[Row], bool]] = {
        **{f"Longest step: {name.lower()}": took_longest(step) for step, name in STEPS.items()},
        "Paused or cut off meanwhile": lambda it: it["first_fault"] < it["steady"],
        "Over 1% of its machine's packets were late": met_busy_machine,
        f"In region {region:.0f}": lambda it: it["region"] == region,
        f"Asked from {tenth * 10:.0f} to {tenth * 10 + 10:.0f} s": lambda it: it["asked"] // 10 == tenth,
        f"Uplink under {upload:.0f} kbit/s": lambda it: it["upload_kbps"] < upload,
    }
    groups = (last, viewers)
    rows = ([name, *(f"{statistics.fmean(map(has, it)):.1%}" for it in groups)] for name, has in traits.items())
    return table(["Why the last were last", "The slowest 1%", "All"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", type=Path, help="the folder with viewers.csv and machines.csv")
    parser.add_argument("--kickoff", type=float, default=40, help="when the crowd begins to come, in seconds")
    options = parser.parse_args()
    try:
        everyone, samples = read(options.trace / "viewers.csv"), read(options.trace / "machines.csv")
    except OSError as error:
        parser.error(str(error))
    viewers = [it for it in everyone if had_fair_chance(it)]
    first_asked = {it["host"]: it["asked"] for it in sorted(everyone, key=lambda it: -it["asked"])}
    crowd = [it for it in viewers if options.kickoff <= it["asked"] == first_asked[it["host"]]]
    if not crowd:
        parser.error("no viewer first came after --kickoff")
    ninety = sorted(min(it["steady"], it["ended"]) for it in crowd)[int(0.9 * len(crowd))]
    use = machines(samples, {it["machine"] for it in everyone}, options.kickoff, ninety)
    print(rush(crowd, options.kickoff), joins(viewers), use, last_ones(viewers, samples), sep="\n", end="")


main()
