#!/usr/bin/env python3
"""Runs each argument as a stage of `make test`, and goes on after a failure.

It ends with every failed assertion, and with each stage's time and the share of it that the machine's host stole.
"""

import re
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

# A Rust panic up to its backtrace, a failure in Node's TAP, a case's verdict, and a starved browser test.
FAILURE = re.compile(
    r"^thread '.*panicked at .*(?:\n(?!stack backtrace|note: |--- |$).*){0,8}"
    r"|^--- The host stole .*"
    r"|^ *not ok \d+ .*(?:\n(?! *\.\.\.$).*){0,40}(?:\n *\.\.\.\n *# the machine .*)?"
    r"|^(?:BROKEN|FAILED|FIXED|WORSE) .*"
    r"|^(?:# )?STARVED: .*"
    r"|^error(?:\[\w+\])?: .*",
    re.M,
)
LONGEST_LINE = 400
STAT = Path("/proc/stat")
STEAL_COLUMN = 7


@dataclass
class Outcome:
    command: str
    has_passed: bool
    seconds: float
    stolen_share: float
    output: str


def ticks() -> tuple[int, int]:
    """The processor time that the host has stolen, and all that has passed. Only Linux says."""
    columns = [int(it) for it in STAT.read_text().split()[1 : STEAL_COLUMN + 2]] if STAT.exists() else [0]
    return columns[-1], sum(columns)


def run(command: str) -> Outcome:
    began, before, lines = time.monotonic(), ticks(), []
    with subprocess.Popen(
        command, shell=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace"
    ) as stage:
        for line in stage.stdout or []:
            print(line, end="", flush=True)
            lines.append(line)
    stolen, passed = (now - then for now, then in zip(ticks(), before, strict=True))
    return Outcome(command, stage.returncode == 0, time.monotonic() - began, stolen / (passed or 1), "".join(lines))


def main() -> None:
    outcomes = [run(command) for command in sys.argv[1:]]
    for outcome in outcomes:
        if not outcome.has_passed:
            print(f"\nWhat failed in `{outcome.command}`:")
            for failure in FAILURE.findall(outcome.output):
                print("\n".join(line[:LONGEST_LINE] for line in failure.splitlines()))
    print()
    for outcome in outcomes:
        word = "passed" if outcome.has_passed else "FAILED"
        print(f"{word} in {outcome.seconds:.0f} s, {outcome.stolen_share:.1%} stolen by the host: {outcome.command}")
    sys.exit(not all(outcome.has_passed for outcome in outcomes))


main()
