#!/usr/bin/env python3
"""Builds the documents as a searchable site, in target/site.

The pages stay where they are, so that they also read well in the repository. docs/README.md is the table of
contents: each of its headings becomes a part of the site. Every other page that can be reached by links is
listed under the first page that links to it, and any others under the contents.
"""

import os
import re
import shutil
import subprocess
import sys
from html import unescape
from pathlib import Path
from urllib.parse import unquote

ROOT = Path(__file__).resolve().parent.parent
BOOK, SITE = ROOT / "target/book", ROOT / "target/site"
SOURCE = BOOK / "src"
FRONT, CONTENTS, JOURNAL = Path("README.md"), Path("docs/README.md"), Path("journal/README.md")
LINK = re.compile(r"(\]\()(?!\w+:)([^)#\s]+)")


def prose(text):
    return re.sub(r"(?ms)^ *```.*?^ *```", "", text)


def targets(page, text):
    """What `text`, which is part of `page`, links to. Paths are relative to the repository."""
    return [Path(os.path.normpath(page.parent / path)) for _, path in LINK.findall(prose(text))]


def read(page):
    return (ROOT / page).read_text()


def title(page):
    return next(iter(re.findall(r"(?m)^# +(.*)", prose(read(page)))), page.stem)


def pages_linked(page, text):
    return [target for target in targets(page, text) if target.suffix == ".md"]


def outline():
    """The parts as (heading, pages), and the pages that go under each page."""
    children, parts = {FRONT: [], CONTENTS: []}, []
    for section in re.split(r"(?m)^## +", read(CONTENTS))[1:]:
        pages = [page for page in dict.fromkeys(pages_linked(CONTENTS, section)) if page not in children]
        children |= {page: [] for page in pages}
        parts.append((section.splitlines()[0], pages))
    # An index goes first, so that its entries are not claimed by pages that merely mention them.
    waiting = sorted(children, key=lambda page: (page != JOURNAL, page == FRONT, page.name != "README.md"))
    for page in waiting:
        for target in pages_linked(page, read(page)):
            if target not in children:
                children[target] = []
                children[page].append(target)
                waiting.append(target)
    pages = {page.relative_to(ROOT) for folder in ("docs", "journal") for page in (ROOT / folder).rglob("*.md")}
    unlinked = sorted(pages - children.keys())
    children[CONTENTS] += unlinked
    return parts, children | {page: [] for page in unlinked}


def summary(parts, children):
    def entries(page, depth):
        yield f"{'  ' * depth}- [{title(page)}]({page})"
        for child in children[page]:
            yield from entries(child, depth + 1)

    lines = ["# Summary", *entries(FRONT, 0), *entries(CONTENTS, 0)]
    for heading, pages in parts:
        lines += ["", f"# {heading}", "", *(line for page in pages for line in entries(page, 0))]
    return "\n".join(lines) + "\n"


def copy(path):
    """Copies a file or a folder. A folder gets a list of its files, as a forge would show."""
    (SOURCE / path).parent.mkdir(parents=True, exist_ok=True)
    if not (ROOT / path).is_dir():
        return shutil.copyfile(ROOT / path, SOURCE / path)
    files = sorted(file.relative_to(ROOT / path) for file in (ROOT / path).rglob("*") if file.is_file())
    files = [file for file in files if file.suffix != ".md"]
    for file in files:
        copy(path / file)
    items = "".join(f'<li><a href="{file}">{file}</a>' for file in files)
    (SOURCE / path).mkdir(exist_ok=True)
    (SOURCE / path / "index.html").write_text(f"<!doctype html><title>{path}</title><h1>{path}</h1><ul>{items}</ul>")


def broken_links(pages):
    """mdBook makes its own anchors, so links that work in the repository must be checked again."""
    texts = {page: page.read_text() for page in (SITE / it.with_suffix(".html") for it in pages)}
    for page, text in texts.items():
        for path, anchor in re.findall(r'<(?:a|img) [^>]*?(?:href|src)="(?!\w+:)([^"#]*)#?([^"]*)"', text):
            target = Path(os.path.normpath(page.parent / unquote(unescape(path)))) if path else page
            if not target.exists() or (anchor and target in texts and f'id="{unquote(anchor)}"' not in texts[target]):
                yield f"{page.relative_to(SITE)}: {path}#{anchor} leads nowhere"


def main():
    shutil.rmtree(BOOK, ignore_errors=True)
    parts, children = outline()
    for page in children:
        for path in [page, *targets(page, read(page))]:
            copy(path)
    (SOURCE / "SUMMARY.md").write_text(summary(parts, children))
    shutil.copyfile(ROOT / "docs/book.toml", BOOK / "book.toml")
    subprocess.run([ROOT / "target/tools/bin/mdbook", "build", BOOK, "--dest-dir", SITE], check=True)
    if faults := list(broken_links(children)):
        sys.exit("\n".join(faults))
    print(f"{len(children)} pages. Open {SITE / 'index.html'}")


main()
