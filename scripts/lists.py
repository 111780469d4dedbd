#!/usr/bin/env python3
"""Writes the lists that are made from one file for each item: known issues, unreleased changes and the journal.

With --check it changes nothing, and fails if a list is out of date.
Either way it fails if the known issues and the marks in the tests disagree.
"""

import os
import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
sys.dont_write_bytecode = True
sys.path.insert(0, str(ROOT / "audit"))

import known_issues

START, END = "<!-- Made by `make lists`. -->\n", "<!-- End of the list. -->"
ISSUE_SECTIONS = {
    "lost-data": "Lost data",
    "wrong-video": "Wrong answers, and wrong or old video",
    "damaged-input": "Damaged input",
    "attacks": "What an attacker can do",
    "no-picture": "A picture that stops, or never starts",
    "skips": "Skips and lost places (promises 3 and 4)",
    "tests": "The tests",
}
CHANGE_SECTIONS = {"upgrade": "To upgrade", "added": "Added", "fixed": "Fixed"}
IN_FULL_VIEW = {"lost-data", "wrong-video", "damaged-input"}


def bullets(items: list[str]) -> str:
    return "".join(f"- {item}\n" for item in items)


def sections(level: str, headings: dict[str, str], items: list[tuple[str, str]]) -> str:
    """Lists each item under the heading of its section. Empty sections are left out."""
    if unknown := {section for section, _ in items} - headings.keys():
        sys.exit(f"{', '.join(sorted(unknown))}: there is no such section. Choose from {', '.join(headings)}.")
    lists = {
        heading: bullets([text for section, text in items if section == key]) for key, heading in headings.items()
    }
    return "\n".join(f"{level} {heading}\n\n{text}" for heading, text in lists.items() if text)


def all_issues() -> str:
    marks = list(known_issues.marks_in_code())
    marked = {test: path for test, path, _ in marks}
    if faults := list(known_issues.disagreements(marks, marked)):
        sys.exit("\n".join(f"audit/known-issues: {fault}" for fault in faults))
    items = []
    for issue in known_issues.ISSUES:
        files = dict.fromkeys(known_issues.file_of(test, marked) for test in known_issues.tests_of(issue))
        links = [f"[{n if n > 1 else 'test'}]({file.relative_to(ROOT)})" for n, file in enumerate(files, 1)]
        items.append((issue["section"], f"{issue['says']} ({', '.join(links) or 'no test yet'})"))
    text = sections("##", ISSUE_SECTIONS, items)
    return re.sub(r"(?<=\]\()(?!\w+:)[^)#]+", lambda link: os.path.relpath(link[0], "docs"), text)


def short_line(issue: dict[str, str]) -> str:
    """Its summary, or else its first sentence, with no links."""
    line = issue.get("summary") or re.split(r"(?<=\.)\s", issue["says"])[0]
    return re.sub(r"\[([^]]*)\]\([^)]*\)", r"\1", line)


def readme_issues() -> str:
    """A line for each bug. Those that lose data or give a wrong answer are in full view, and the rest are folded."""
    parts = []
    for section, heading in ISSUE_SECTIONS.items():
        lines = [short_line(issue) for issue in known_issues.ISSUES if issue["section"] == section]
        if lines and section in IN_FULL_VIEW:
            parts.append(f"**{heading}** ({len(lines)})\n\n{bullets(lines)}")
        elif lines:
            parts.append(f"<details><summary>{heading} ({len(lines)})</summary>\n\n{bullets(lines)}\n</details>\n")
    return "\n".join(parts)


def changes() -> str:
    files = sorted(ROOT.glob("changes/**/*.md"))
    return sections("###", CHANGE_SECTIONS, [(file.parent.name, " ".join(file.read_text().split())) for file in files])


def journal_entries() -> str:
    """Those that the index does not already list under a topic."""
    by_topic = (ROOT / "journal/README.md").read_text().partition(START)[0]
    entries = sorted((int(file.name.partition("-")[0]), file) for file in ROOT.glob("journal/[0-9]*.md"))
    items = []
    for number, file in entries:
        if f"({file.name})" not in by_topic:
            title = re.sub(r"^# (\d+[.:] )?", "", file.read_text().partition("\n")[0])
            items.append(f"[{number}. {title}]({file.name})")
    return bullets(items)


def main() -> None:
    lists = {
        "docs/known-issues.md": all_issues(),
        "README.md": readme_issues(),
        "CHANGELOG.md": changes(),
        "journal/README.md": journal_entries(),
    }
    for name, items in lists.items():
        before, start, rest = (ROOT / name).read_text().partition(START)
        old, end, after = rest.partition(END)
        if not end:
            sys.exit(f"{name} has lost the comments around its list")
        if "--check" not in sys.argv:
            (ROOT / name).write_text(f"{before}{start}\n{items}\n{end}{after}")
        elif old != f"\n{items}\n":
            sys.exit(f"The list in {name} is out of date. Run `make lists`.")


main()
