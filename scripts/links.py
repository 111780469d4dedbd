#!/usr/bin/env python3
"""Fails if a link in our Markdown, or a path under docs/ that any file names, leads nowhere."""

import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
LINK = re.compile(r"\]\((?!\w+:)([^)#\s]*)(?:#([^)\s]+))?\)")
NAMED = re.compile(r"(?<![\w/.])docs/[\w/-]+\.md")


def prose(page):
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text())


def anchors(page):
    headings = re.findall(r"(?m)^#+ +(.*)", prose(page))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken(file):
    # The links of a change start from the root, and are checked in the changelog.
    if file.suffix == ".md" and ROOT / "changes" not in file.parents:
        for path, anchor in LINK.findall(prose(file)):
            target = file.parent / path if path else file
            if not target.exists() or (anchor and target.suffix == ".md" and anchor not in anchors(target)):
                yield f"{path}#{anchor}" if anchor else path
    # The journal names files as they were at the time.
    if file.parent.name != "journal":
        yield from (path for path in NAMED.findall(file.read_text(errors="replace")) if not (ROOT / path).exists())


def files():
    """Those that git knows or would add; or, in an unpacked archive, the pages."""
    listed = subprocess.run(["git", "ls-files", "-co", "--exclude-standard"], cwd=ROOT, capture_output=True, text=True)
    found = [ROOT / name for name in listed.stdout.splitlines()] or [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md")]
    return [file for file in found if file.is_file()]


sys.exit("\n".join(f"{file.relative_to(ROOT)}: {link} leads nowhere" for file in files() for link in broken(file)) or 0)
