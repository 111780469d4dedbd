#!/usr/bin/env python3
"""Simulates freshly drawn broadcasts in which everyone could be served, and says which were not.

    scripts/everyday.py campus holes --first 1 --count 40
    scripts/everyday.py basic --monotonic

A run holds if it has no violation, keeps to the edge's budget and meets its scenario's expectations.
A family holds if 97% of its runs do, and none has a violation or an `on_time` under 0.97.

With --monotonic each broadcast is first made short of means. It is then run with more of each in
turn, and with one more lower rendition. None of those may serve fewer people.

Prints a line for each miss and a summary last. Exits 1 unless everything holds.
"""
import argparse
import copy
import itertools
import json
import math
import os
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

sys.dont_write_bytecode = True
from everyday_families import BASIC, FAMILIES, FURTHER, draw

SETS = {"basic": BASIC, "further": FURTHER, "all": FAMILIES}
HOLDING_SHARE = 0.97
LEAST_ON_TIME = 0.97
# Any change disturbs the random sequence, so a fall in `served` counts only if it is larger than this, and
# if further seeds confirm it by Student's t test: one-sided, at 2.5%, with four degrees of freedom.
TOLERATED_FALL = 0.01
CONFIRMING_SEEDS, CRITICAL_T = 5, 2.776


@dataclass
class Result:
    """A run's figures, each 0 if there was nothing to measure, and what it fell short of."""

    served: float = 0
    on_time: float = 0
    join_s: float = math.inf
    broken: tuple = ()
    short: tuple = ()
    note: str = ""


def simulate(args, name, cast, seed):
    """Runs one broadcast. Its scenario and its report stay in --out, under `name`."""
    scenario, path = args.out / f"{name}.toml", args.out / f"{name}.json"
    scenario.write_text(cast.scenario())
    path.unlink(missing_ok=True)
    command = [args.lab, "sim", scenario, f"--seed={seed}", "--threads=1", "--quiet", "--report", path]
    run = subprocess.run(command + [f"--set={override}" for override in args.set], capture_output=True, text=True)
    if run.returncode not in (0, 1):
        return Result(broken=(f"the lab failed: {' '.join(run.stderr.split())[:160]}",))
    report = json.loads(path.read_text())
    broken = [promise for promise, count in report["violations"].items() if count]
    broken += ["over_budget"] * ((report["edge_peak"] or 0) > 1)
    short = [f"{key}={report[key] or 0:.3f}" for key, bound in cast.expect.items() if (report[key] or 0) < bound]
    lost, idle = report["diagnosis"], report.get("idle", {})
    note = f"lost {lost['before_first_play'] or 0:.3f} before the first picture, {lost['mid_stream'] or 0:.3f} mid-stream"
    note += f"; the broadcaster had room for {idle.get('broadcaster_could_serve') or 0:.0%} of it"
    return Result(report["served"] or 0, report["on_time"] or 0, report["join_s"]["p50"] or math.inf, tuple(broken), tuple(short), note)


def describe(cast):
    return f"{cast.viewers} viewers, {cast.rate} kbit/s"


def try_everyday(args, family, seed):
    cast = draw(family, seed, args.witness)
    result = simulate(args, f"{family}-{seed}{'-witness' * args.witness}", cast, seed)
    if result.short or result.broken:
        print(f"{family}-{seed}: {describe(cast)}: {' '.join(result.short + result.broken)} ({result.note})", flush=True)
    return result


def judge_everyday(args, family, results):
    """Prints a family's figures. Returns its word in the summary, and whether it holds."""
    served, on_time = min(result.served for result in results), min(result.on_time for result in results)
    join_s = statistics.median(result.join_s for result in results)
    print(f"{family}: least served {served:.3f}, least on_time {on_time:.3f}, median join {join_s:.1f} s")
    held = sum(not (result.short or result.broken) for result in results)
    needed = HOLDING_SHARE * len(results) if args.misses is None else len(results) - args.misses
    is_sound = on_time >= LEAST_ON_TIME and not any(result.broken for result in results)
    return f"{family} {held}/{len(results)}", is_sound and held >= needed


def scale_upload(cast, factor):
    for keys in [cast.home, *(group.keys for group in cast.others)]:
        if "upload_kbps" in keys:
            keys["upload_kbps"] = [round(kbps * factor) for kbps in keys["upload_kbps"]]


def make_scarce(cast):
    """With ample means every variant would serve everyone, and comparing them would show nothing."""
    cast.cap = max(cast.cap * cast.log_uniform(0.2, 1), 3 * sum(cast.renditions))
    cast.budget *= cast.log_uniform(0.1, 1)
    scale_upload(cast, cast.log_uniform(0.2, 0.7))


def more_cap(cast):
    cast.cap *= cast.log_uniform(1.2, 10)


def more_budget(cast):
    """A broadcast with no edge gets one."""
    cast.budget = (cast.budget or 2 * cast.rate) * cast.log_uniform(1.2, 10)


def more_upload(cast):
    scale_upload(cast, cast.log_uniform(1.2, 3))


def lower_rendition(cast):
    cast.renditions = cast.renditions + [cast.renditions[-1] // 2]


GIFTS = {"cap": more_cap, "budget": more_budget, "upload": more_upload, "rendition": lower_rendition}


def try_monotonic(args, family, seed):
    """For each gift, what it added to `served`, and whether it is confirmed to do harm."""
    scarce = draw(family, seed, args.witness)
    make_scarce(scarce)
    results, gains = {}, {}

    def served(variant, cast, run):
        name = f"{family}-{seed}-{variant}" + f"-{run}" * (run > 0)
        if name not in results:
            results[name] = simulate(args, name, cast, seed + 1_000_000 * run)
        return results[name].served

    for gift, give in GIFTS.items():
        richer = copy.deepcopy(scarce)
        give(richer)

        def gain_in(run):
            return served(gift, richer, run) - served("scarce", scarce, run)

        gain, is_harmful = gain_in(0), False
        if gain < -TOLERATED_FALL:
            repeats = [gain_in(run) for run in range(1, CONFIRMING_SEEDS + 1)]
            gain, error = statistics.mean(repeats), statistics.stdev(repeats) / math.sqrt(len(repeats))
            is_harmful = gain < -max(TOLERATED_FALL, CRITICAL_T * error)
        if is_harmful:
            before = served("scarce", scarce, 0)
            print(f"{family}-{seed}-{gift}: {describe(scarce)}: served changes by {gain:+.3f}, from about {before:.3f}", flush=True)
        gains[gift] = gain, is_harmful
    broken = [f"{name}: {' '.join(result.broken)}" for name, result in results.items() if result.broken]
    print(*(f"{line}\n" for line in broken), sep="", end="", flush=True)
    return gains, bool(broken)


def judge_monotonic(args, family, results):
    means = (f"{gift} {statistics.mean(gains[gift][0] for gains, _ in results):+.3f}" for gift in GIFTS)
    print(f"{family}: mean gain in served from more {', '.join(means)}")
    held = sum(not any(is_harmful for _, is_harmful in gains.values()) for gains, _ in results)
    is_sound = not any(is_broken for _, is_broken in results)
    return f"{family} {held}/{len(results)}", is_sound and held >= len(results) - (args.misses or 0)


def seeds_of(args, family):
    if FAMILIES[family].viewers[0] >= args.most_viewers:
        raise SystemExit(f"{family} has no broadcast of under {args.most_viewers} viewers")
    fitting = (seed for seed in itertools.count(args.first) if draw(family, seed).viewers <= args.most_viewers)
    return itertools.islice(fitting, args.count)


def parse_arguments():
    listing = "\n".join(f"  {name:15}{family.about}" for name, family in FAMILIES.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=f"families (the first nine are `basic`):\n{listing}", formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("families", nargs="*", default=["basic"], metavar="FAMILY", help="or basic (the default), further or all")
    parser.add_argument("--first", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=40, help="seeds for each family")
    parser.add_argument("--witness", action="store_true", help="make each broadcast easier, in a way that should not matter")
    parser.add_argument("--monotonic", action="store_true", help="check that more means never serve fewer people")
    parser.add_argument("--most-viewers", type=int, default=math.inf, metavar="N", help="pass over the seeds of larger broadcasts")
    parser.add_argument("--misses", type=int, metavar="N", help="how many of a family's runs may miss, in place of 3%%")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="override a tunable")
    parser.add_argument("--lab", default="target/release/swarmcast-lab")
    parser.add_argument("--out", type=Path, default=Path("target/everyday"), help="where scenarios and reports are kept")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="runs at once")
    args = parser.parse_args()
    args.families = [name for word in args.families for name in SETS.get(word, [word])]
    if unknown := [name for name in args.families if name not in FAMILIES]:
        parser.error(f"no such family: {' '.join(unknown)}")
    return args


def main():
    args = parse_arguments()
    args.out.mkdir(parents=True, exist_ok=True)
    attempt, judge = (try_monotonic, judge_monotonic) if args.monotonic else (try_everyday, judge_everyday)
    with ThreadPoolExecutor(args.jobs) as pool:
        runs = {family: [pool.submit(attempt, args, family, seed) for seed in seeds_of(args, family)] for family in args.families}
    verdicts = [judge(args, family, [run.result() for run in futures]) for family, futures in runs.items()]
    print("; ".join(word if holds else f"{word} SHORT" for word, holds in verdicts))
    return not all(holds for _, holds in verdicts)


if __name__ == "__main__":
    sys.exit(main())
