#!/usr/bin/env python3
"""Simulates every combination of scenarios, seeds and variants, and prints a row for each.

    scripts/sweep.py scenarios/club.toml scenarios/studies/*.toml --seeds 1 2 \\
        --variant shipped= --variant wider=playout.margin=0.3,playout.headroom=0.5

A variant is NAME=WORDS, separated by commas. A word with `=` overrides a tunable, and any other
is the lab program to run. Reports are kept in --out, and one that is there already is reused.
"""
import argparse
import json
import math
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

COLUMNS = "served on_time on_time_worst_10s join_s.p50 join_s.p99 delay_s.p50 stalled wasted wire_cost viewers.shed"


def figure(report, key):
    for part in key.split("."):
        report = report.get(part) if isinstance(report, dict) else None
    return math.nan if report is None else report


def shortfalls(scenario, report):
    lines = re.findall(r"^# expect:(.*)$", scenario.read_text(), re.M)
    bounds = [clause.split() for line in lines for clause in line.split(",")]
    bounds += [(f"violations.{name}", "<=", 0) for name in report["violations"]]
    for key, op, bound in bounds:
        value = figure(report, key)
        if not (value >= float(bound) if op == ">=" else value <= float(bound)):
            yield f"{key}={value:.4g}"


def simulate(args, scenario, seed, variant):
    name, _, words = variant.partition("=")
    words = [word for word in words.split(",") if word]
    lab = next((word for word in words if "=" not in word), args.lab)
    path = args.out / f"{scenario.stem}-{seed}-{name}.json"
    if not (path.exists() and path.stat().st_size):
        command = [lab, "sim", scenario, "--quiet", "--report", path, f"--seed={seed}", f"--threads={args.threads}"]
        run = subprocess.run(command + [f"--set={word}" for word in words if "=" in word], capture_output=True, text=True)
        if run.returncode not in (0, 1):
            raise SystemExit(f"{path.stem}: {run.stderr}")
    return scenario, seed, name, json.loads(path.read_text())


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", type=Path)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--variant", action="append")
    parser.add_argument("--lab", default="target/release/swarmcast-lab")
    parser.add_argument("--out", type=Path, default=Path("target/sweep"))
    parser.add_argument("--cores", type=int, default=os.cpu_count())
    parser.add_argument("--threads", type=int, default=1, help="for each run")
    parser.add_argument("--also", nargs="+", default=[], metavar="KEY", help="more columns")
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    columns, rows = COLUMNS.split() + args.also, {}

    def show(label, values, note=""):
        print(f"{label:30}", *(f"{value:6.{4 if value < 10 else 0}f}" for value in values), note, flush=True)

    print(f"{'':30}", *columns)
    runs = [(s, seed, v) for s in args.scenarios for seed in args.seeds for v in args.variant or ["shipped="]]
    with ThreadPoolExecutor(max(1, args.cores // args.threads)) as pool:
        for scenario, seed, name, report in pool.map(lambda run: simulate(args, *run), runs):
            rows.setdefault(name, []).append([figure(report, key) for key in columns])
            show(f"{scenario.stem} {seed} {name}", rows[name][-1], " ".join(shortfalls(scenario, report)))
    for name, values in rows.items():
        show(f"mean {name}", [sum(column) / len(column) for column in zip(*values)])


if __name__ == "__main__":
    main()
