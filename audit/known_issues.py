"""Reads known-issues/, which has a file for each open bug, and names the tests that are expected to fail.

CONTRIBUTING.md says how to mark a test.
"""

import re
import tomllib
from pathlib import Path

import floors

ROOT = Path(__file__).resolve().parent.parent
CASES = ROOT / "audit/cases"
FILES = sorted(ROOT.glob("audit/known-issues/*.toml"), key=lambda path: int(path.name.partition("-")[0]))
ISSUES = [tomllib.loads(path.read_text()) for path in FILES]
# Tests that fail on every run, and those that fail only on some.
ALWAYS = {test for issue in ISSUES for test in issue.get("tests", [])}
SOMETIMES = {test for issue in ISSUES for test in issue.get("sometimes", [])}
FLOORS = [floor for issue in ISSUES for floor in issue.get("floors", [])]
QUALITY = ROOT / "crates/lab/tests/simulated/quality.toml"
# Each scenario of that table that has a known issue's row, with the issue's number. The table's own tests require a floor.
ROWS = {
    (f"row: {scenario}", row["known_issue"])
    for scenario, entry in tomllib.loads(QUALITY.read_text()).items() for row in entry["rows"] if "known_issue" in row
}

RUST_MARK = re.compile(r'#\[should_panic = "known issue"\]\s*fn (\w+)\(\) \{\n(.*?)\n(?:    )?\}\n(?:\n|\}|\Z)', re.S)
JAVASCRIPT_TEST = re.compile(r'^ *test\(\s*"([^"]+)"(.*?)(?=^ *test\(|\Z)', re.S | re.M)


def verdict(test, has_failed, printed):
    """The word to print for a test that ran to its end, and whether that outcome is acceptable."""
    if has_failed and floors.breaches([floor for floor in FLOORS if floor["test"] == test], printed):
        return "WORSE", False
    if has_failed:
        return ("known", True) if test in ALWAYS | SOMETIMES else ("BROKEN", False)
    return ("FIXED", False) if test in ALWAYS else ("kept", True)


def marks_in_code():
    """Yields each marked Rust or browser test, its file, and how many of its assertions are marked."""
    for path in sorted(ROOT.glob("crates/**/*.rs")):
        for name, body in RUST_MARK.findall(path.read_text()):
            yield f"rust: {name}", path, body.count('"known issue')
    for path in sorted(ROOT.glob("web/test/*.js")):
        for name, body in JAVASCRIPT_TEST.findall(path.read_text()):
            if "knownIssue(" in body:
                yield f"browser: {name}", path, body.count("knownIssue(")


def file_of(test, marked):
    """Where a listed test is, or None if there is no such test or it lacks its mark."""
    if test.startswith("audit: "):
        definition = f"\ndef {test.rpartition('/')[2]}("
        return next((path for path in sorted(ROOT.glob("audit/**/*.py")) if CASES not in path.parents and definition in path.read_text()), None)
    if test.startswith("row: "):
        return QUALITY if test in dict(ROWS) else None
    if test.startswith(("rust: ", "browser: ")):
        return marked.get(test)
    return CASES / test if (CASES / test).is_file() else None


def tests_of(issue):
    return issue.get("tests", []) + issue.get("sometimes", [])


def disagreements(marks, marked):
    listed = ALWAYS | SOMETIMES
    for issue in ISSUES:
        if not {"section", "says"} <= set(issue) <= {"section", "says", "summary", "tests", "sometimes", "floors"}:
            yield f"an entry has `section` and `says`, and may have `summary`, `tests`, `sometimes` and `floors`: {issue}"
    yield from (f"{test} is listed, but there is no such test, or it has no mark" for test in sorted(listed) if not file_of(test, marked))
    yield from (f"{test} is under both `tests` and `sometimes`" for test in sorted(ALWAYS & SOMETIMES))
    numbered = {(test, int(path.name.partition("-")[0])) for path, issue in zip(FILES, ISSUES) for test in issue.get("sometimes", [])}
    yield from (f"{test} is marked as issue {number}, but is not under its `sometimes`" for test, number in sorted(ROWS - numbered))
    floored = {floor["test"] for floor in FLOORS} | {test for test, _ in ROWS}
    scenarios = {test for test in listed if test.endswith(".toml") and file_of(test, marked)}
    floored |= {test for test in scenarios if floors.of_scenario(CASES / test)}
    unfailing = {test for test in scenarios if any(least <= 0 for least in floors.of_scenario(CASES / test).values())}
    yield from (f"{test} has a floor of 0, which nothing can fall through" for test in sorted(unfailing))
    yield from (f"{test} needs a floor" for test in sorted((SOMETIMES | scenarios) - floored))
    yield from (f"{test} has a floor, but is not listed" for test in sorted(floored - listed))
    for test, path, assertions in marks:
        if test not in ALWAYS:
            yield f"{test} is marked in {path.relative_to(ROOT)}, but is not under any entry's `tests`"
        if assertions != 1:
            yield f"{test} must mark exactly one assertion, and marks {assertions}"
