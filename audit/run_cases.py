"""Runs the scripts and scenarios of audit/cases, each of which shows one bug. `make cases` runs this.

Those that known-issues/ lists must show their bug, and all the others must not. See cases/README.md.
"""

import argparse
import re
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import floors
import known_issues
from known_issues import CASES, ROOT

INTERPRETERS = {".py": [sys.executable, "-B"], ".mjs": ["node"], ".sh": ["sh"]}
LIMIT_S = 900
# Python also exits with 1 after an exception, and an exception in a thread does not change the status at all.
CRASHED = re.compile(r"Traceback \(most recent call last\)|panicked at")


def is_rig(path: Path, neighbours: str) -> bool:
    """Whether its name says so, or another script imports it and it has no main part of its own."""
    is_imported = re.search(rf"^(from|import) {path.stem}\b|from ['\"]\./{path.name}", neighbours, re.M)
    return path.name.startswith("_") or (bool(is_imported) and '"__main__"' not in path.read_text())


def cases(words=()):
    """Every scenario, and every script that is not a rig, whose path has one of the words."""
    for folder in sorted(path for path in CASES.iterdir() if path.is_dir()):
        scripts = sorted(path for path in folder.iterdir() if path.suffix in INTERPRETERS)
        text = "\n".join(path.read_text() for path in scripts)
        scripts = [path for path in scripts if not is_rig(path, text)]
        scenarios = [path for path in sorted(folder.rglob("*.toml")) if re.search(r"(?m)^# expect:", path.read_text())]
        for name in (str(path.relative_to(CASES)) for path in scripts + scenarios):
            if not words or any(word in name for word in words):
                yield name


def run_one(name, program, folder):
    """Prints the verdict, and returns it with whether it is acceptable."""
    path, log, began = CASES / name, folder / f"{name.replace('/', '-')}.log", time.monotonic()
    is_scenario = path.suffix == ".toml"
    command = [f"{program}-lab", "sim", path] if is_scenario else [*INTERPRETERS[path.suffix], path, program]
    with log.open("w") as out:
        command = ["timeout", "--kill-after=10", str(LIMIT_S), *command]
        status = subprocess.call(command, cwd=ROOT, stdin=subprocess.DEVNULL, stdout=out, stderr=subprocess.STDOUT)
    text = log.read_text(errors="replace")
    evidence = (text.strip().splitlines() or [""])[-1]
    if is_scenario:
        # The lab exits with 0 when it only falls short of an expectation. Anything else is a violation, which no mark covers.
        shortfalls = re.findall(r"(?m)^SHORT .*", text)
        status, evidence = 2 if status else int(bool(shortfalls)), "; ".join(shortfalls) or evidence
    word, is_acceptable = ("FAILED", False) if status not in (0, 1) or CRASHED.search(text) else known_issues.verdict(name, status == 1, text)
    if is_scenario and (breaches := floors.scenario_breaches(f"{program}-lab", path)):
        word, is_acceptable, evidence = "WORSE", False, "; ".join(breaches)
    print(f"{word:7}{name} ({time.monotonic() - began:.0f} s): {evidence[:200]}", flush=True)
    return word, is_acceptable


def run(program, folder, words, jobs):
    """Returns whether every case did what the list of known issues expects of it."""
    names = list(cases(words))
    if unknown := [word for word in words if not any(word in name for name in names)]:
        sys.exit(f"No case has any of these in its path: {', '.join(unknown)}")
    folder.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(jobs) as pool:
        verdicts = list(pool.map(lambda name: run_one(name, Path(program).resolve(), folder), names))
    counts = Counter(word for word, _ in verdicts)
    print(", ".join(f"{count} {word}" for word, count in counts.items()) + f". The logs are in {folder}.")
    if counts["FIXED"]:
        print("A case that is FIXED no longer shows its bug. Check that its fault still happens, and take it out of audit/known-issues/.")
    return all(is_acceptable for _, is_acceptable in verdicts)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="swarmcast, with swarmcast-lab beside it")
    parser.add_argument("words", nargs="*", help="run only the cases whose path has one of these")
    parser.add_argument("--jobs", type=int, default=4, help="how many run at once")
    parser.add_argument("--logs", type=Path, default=ROOT / "target/cases")
    options = parser.parse_intermixed_args()
    sys.exit(0 if run(options.program, options.logs, options.words, options.jobs) else 1)
