#!/usr/bin/env python3
"""Reads known-issues.toml, the list of open bugs and of the tests that are expected to fail.

Run as a program, it writes the README's known issues from that list. With --check it changes nothing.
Either way it fails if the list and the marks in the tests disagree. CONTRIBUTING.md says how to mark a test.
"""

import re
import sys
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CASES = ROOT / "audit/cases"
SECTIONS = tomllib.loads((ROOT / "audit/known-issues.toml").read_text())
ISSUES = [issue for issues in SECTIONS.values() for issue in issues]
# Tests that fail on every run, and those that fail only on some.
ALWAYS = {test for issue in ISSUES for test in issue.get("tests", [])}
SOMETIMES = {test for issue in ISSUES for test in issue.get("sometimes", [])}

RUST_MARK = re.compile(r'#\[should_panic = "known issue"\]\s*fn (\w+)\(\) \{\n(.*?)\n(?:    )?\}\n(?:\n|\}|\Z)', re.S)
JAVASCRIPT_TEST = re.compile(r'^ *test\(\s*"([^"]+)"(.*?)(?=^ *test\(|\Z)', re.S | re.M)
GENERATED = re.compile(r"(<!-- Made from audit/known-issues.toml .*? -->\n).*?(<!-- End of the known issues. -->)", re.S)


def verdict(test, has_failed):
    """The word to print for a test that ran to its end, and whether that outcome is acceptable."""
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
    if test.startswith(("rust: ", "browser: ")):
        return marked.get(test)
    return CASES / test if (CASES / test).is_file() else None


def tests_of(issue):
    return issue.get("tests", []) + issue.get("sometimes", [])


def disagreements(marks, marked):
    listed = ALWAYS | SOMETIMES
    for issue in ISSUES:
        if "says" not in issue or set(issue) - {"says", "tests", "sometimes"}:
            yield f"an entry has `says`, and may have `tests` and `sometimes`: {issue}"
    yield from (f"{test} is listed, but there is no such test, or it has no mark" for test in sorted(listed) if not file_of(test, marked))
    yield from (f"{test} is under both `tests` and `sometimes`" for test in sorted(ALWAYS & SOMETIMES))
    for test, path, assertions in marks:
        if test not in ALWAYS:
            yield f"{test} is marked in {path.relative_to(ROOT)}, but is not under any entry's `tests`"
        if assertions != 1:
            yield f"{test} must mark exactly one assertion, and marks {assertions}"


def readme_text(marked):
    lines = []
    for heading, issues in SECTIONS.items():
        lines += ["", f"**{heading}**", ""]
        for issue in issues:
            files = dict.fromkeys(file_of(test, marked).relative_to(ROOT) for test in tests_of(issue))
            links = ", ".join(f"[{'test' if number == 1 else number}]({file})" for number, file in enumerate(files, 1))
            lines.append(f"- {issue['says']} ({links or 'no test yet'})")
    return "\n".join(lines) + "\n\n"


def main():
    marks = list(marks_in_code())
    marked = {test: path for test, path, _ in marks}
    if faults := list(disagreements(marks, marked)):
        sys.exit("\n".join(f"audit/known-issues.toml: {fault}" for fault in faults))
    readme = ROOT / "README.md"
    wanted, places = GENERATED.subn(lambda found: found[1] + readme_text(marked) + found[2], readme.read_text())
    if places != 1:
        sys.exit("README.md has lost the comments around its known issues")
    if "--check" not in sys.argv:
        readme.write_text(wanted)
    elif wanted != readme.read_text():
        sys.exit("The README's known issues differ from audit/known-issues.toml. Run `make known-issues`.")


if __name__ == "__main__":
    main()
