"""How bad a known issue may be. A marked test that falls through its floor fails, as an unmarked one would."""

import json
import re
import statistics
import subprocess
import tempfile
from pathlib import Path
from typing import Any, NotRequired, TypedDict

# One run of a marked scenario says little, so its floor is held against the median of these.
SEEDS = range(1, 6)


class Floor(TypedDict):
    """Bounds on the numbers that `figure`, a regular expression, captures in what a test prints."""

    test: str
    figure: str
    at_least: NotRequired[float]
    at_most: NotRequired[float]


def breaches(floors: list[Floor], printed: str) -> list[str]:
    found = []
    for floor in floors:
        least, most = floor.get("at_least", 0), floor.get("at_most", float("inf"))
        matches = list(re.finditer(floor["figure"], printed))
        if not re.compile(floor["figure"]).groups or not {"at_least", "at_most"} & floor.keys():
            found.append(f"the floor on {floor['figure']} needs a group and a bound, or anything would pass")
        if not matches:
            found.append(f"it printed nothing like {floor['figure']}")
        for match in matches:
            if not all(least <= float(number) <= most for number in match.groups()):
                found.append(f"'{match[0]}' is outside {least} to {most}")
    return found


def of_scenario(scenario: Path) -> dict[str, float]:
    """The least value of each figure, from a line such as `# floor: on_time >= 0.98, served >= 0.7`."""
    clauses = ",".join(re.findall(r"(?m)^# floor:(.*)", scenario.read_text()))
    pairs = (clause.split(">=") for clause in clauses.split(",") if clause)
    return {key.strip(): float(least) for key, least in pairs}


def figure_of(report: Any, key: str) -> float:
    """A figure that could not be measured, because nothing was played, counts as 0."""
    for name in key.split("."):
        report = report[name]
    return float(report or 0)


def scenario_breaches(lab: str, scenario: Path) -> list[str]:
    floors, reports = of_scenario(scenario), []
    for seed in SEEDS if floors else ():
        with tempfile.NamedTemporaryFile() as report:
            command = [lab, "sim", str(scenario), f"--seed={seed}", "--threads=1", "--quiet", "--report", report.name]
            if subprocess.call(command, stdout=subprocess.DEVNULL):
                return [f"seed {seed} broke a promise, or did not run"]
            reports.append(json.loads(Path(report.name).read_text()))
    medians = {key: statistics.median(figure_of(report, key) for report in reports) for key in floors}
    short = [key for key in floors if medians[key] < floors[key]]
    return [f"the median {key} is {medians[key]:.3f}, under {floors[key]}" for key in short]
