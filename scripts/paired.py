#!/usr/bin/env python3
"""Simulates the same broadcasts with two builds of the lab, on fresh seeds, and fails if the second is worse.

A set is one family of everyday broadcasts, or one scenario of a swarm under strain in audit/cases.
A figure is worse if its mean falls by more than its margin, and by more than the seeds' own scatter explains.
All sets together must keep to a quarter of each margin. A broken promise fails on any seed.
"""

import argparse
import itertools
import json
import math
import os
import random
import statistics
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

sys.dont_write_bytecode = True
from everyday_families import BASIC, draw

ROOT = Path(__file__).resolve().parent.parent
OUT = ROOT / "target/paired/runs"
# How much worse a set's mean may be. These are fixed before any run: never widen one to pass a change.
MARGINS = {"served": 0.02, "on_time": 0.004, "quality": 0.03, "offload": 0.03, "stalled": 0.01, "join_s.p50": 0.3}
LOWER_IS_BETTER = {"stalled", "join_s.p50"}
POOLED_SHARE = 0.25
# A fall must be this many standard errors. Some 300 figures are judged in a run, so the usual two would cry wolf.
STANDARD_ERRORS = 3
# A median viewer who never starts is counted as waiting this long.
LONGEST_JOIN_S = 30
MOST_VIEWERS = 100

Figures = dict[str, float]


@dataclass(frozen=True)
class Run:
    set_name: str
    scenario: Path
    seed: int


def runs(first: int, count: int) -> Iterator[Run]:
    for family in BASIC:
        small = (seed for seed in itertools.count(first) if draw(family, seed).viewers <= MOST_VIEWERS)
        for seed in itertools.islice(small, count):
            scenario = OUT / f"{family}-{seed}.toml"
            scenario.write_text(draw(family, seed).scenario())
            yield Run(f"everyday-{family}", scenario, seed)
    for scenario in sorted(ROOT.glob("audit/cases/*/scenarios/*.toml")):
        yield from (Run(scenario.stem, scenario, seed) for seed in range(first, first + count))


def simulate(lab: str, side: str, run: Run) -> tuple[Figures, list[str]]:
    """The run's figures, and the promises that it broke."""
    path = OUT / f"{run.set_name}-{run.seed}-{side}.json"
    path.unlink(missing_ok=True)
    command = [lab, "sim", str(run.scenario), f"--seed={run.seed}", "--threads=1", "--quiet", f"--report={path}"]
    ended = subprocess.run(command, capture_output=True, text=True)
    if not path.exists():
        sys.exit(f"{' '.join(command)} gave no report: {ended.stderr}")
    report = json.loads(path.read_text())
    report["join_s.p50"] = min(report["join_s"]["p50"] or math.inf, LONGEST_JOIN_S)
    broken = [promise for promise, count in report["violations"].items() if count]
    broken += ["over_budget"] * ((report["edge_peak"] or 0) > 1)
    return {key: report[key] or 0 for key in MARGINS}, broken


def judge(name: str, pairs: list[tuple[Figures, Figures]], share_of_margin: float) -> bool:
    """Prints how each figure changed, and returns whether none is worse."""
    cells, holds = [], True
    for key, margin in MARGINS.items():
        changes = [new[key] - old[key] for old, new in pairs]
        change, error = statistics.mean(changes), statistics.stdev(changes) / math.sqrt(len(changes))
        harm = change if key in LOWER_IS_BETTER else -change
        is_over, is_sure = harm > margin * share_of_margin, harm > STANDARD_ERRORS * error
        holds &= not (is_over and is_sure)
        cells.append(f"{key} {change:+.4f}" + (" WORSE" if is_sure else " (unsure: try more seeds)") * is_over)
    print(f"{name}: {', '.join(cells)}", flush=True)
    return holds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", help="the swarmcast-lab to compare with")
    parser.add_argument("new", help="the swarmcast-lab to judge")
    parser.add_argument("words", nargs="*", help="run only the sets whose name has one of these")
    parser.add_argument("--first", type=int, default=random.randrange(10**8, 10**9), help="repeat a run by its seed")
    parser.add_argument("--count", type=int, default=8, help="seeds for each set")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="runs at once")
    args = parser.parse_intermixed_args()
    if args.count < 3:
        parser.error("--count must be at least 3, to tell a change from the seeds' scatter")
    OUT.mkdir(parents=True, exist_ok=True)
    chosen = [run for run in runs(args.first, args.count) if any(word in run.set_name for word in args.words or [""])]
    if not chosen:
        parser.error(f"no set has any of these in its name: {', '.join(args.words)}")
    print(f"{len(chosen)} pairs of runs, from seed {args.first}. The reports go to {OUT}.", flush=True)
    verdicts, pooled = [], []
    with ThreadPoolExecutor(args.jobs) as pool:
        sides = {"old": args.old, "new": args.new}
        started = {run: [pool.submit(simulate, lab, side, run) for side, lab in sides.items()] for run in chosen}
        for name, members in itertools.groupby(chosen, key=lambda run: run.set_name):
            pairs = []
            for run in members:
                (old, _), (new, broken) = (future.result() for future in started[run])
                pairs.append((old, new))
                if broken:
                    print(f"{name}: seed {run.seed} BROKE {', '.join(broken)}")
                    verdicts.append(False)
            verdicts.append(judge(name, pairs, 1))
            pooled += pairs
    verdicts.append(judge("all together", pooled, POOLED_SHARE))
    print(f"{verdicts.count(True)} passed, {verdicts.count(False)} failed")
    sys.exit(not all(verdicts))


main()
