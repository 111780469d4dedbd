#!/usr/bin/env python3
"""Lints all Python and JavaScript but the files in exempt.txt, and checks the types of whatever is not a test."""

import os
import re
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
PYTHON_TOOLS = ROOT / "target/tools/lint"
NODE_TOOLS = HERE / "node_modules"
EXEMPT = set((HERE / "exempt.txt").read_text().split())
NOT_OURS = {".git", "target", "node_modules", "dist", "web/core", "web/lib"}
TESTS = re.compile(r"(^|/)tests?/|^audit/(attacks|cases|drills|match|promises|release)/")


def sources(*suffixes: str) -> list[str]:
    found = []
    for folder, subfolders, names in os.walk("."):
        subfolders[:] = [name for name in subfolders if not {name, str(Path(folder, name))} & NOT_OURS]
        found += [str(Path(folder, name)) for name in names if name.endswith(suffixes)]
    return sorted(set(found) - EXEMPT)


def passes(command: list[str | Path], files: list[str]) -> bool:
    return not files or subprocess.call([*command, *files]) == 0


def typescript_passes(files: list[str]) -> bool:
    """tsc also checks the files that these import, so its errors in exempt ones are left out."""
    if not files:
        return True
    options = "--allowJs --checkJs --noEmit --strict --skipLibCheck --target esnext --module preserve".split()
    command: list[str | Path] = [NODE_TOOLS / ".bin/tsc", *options, "--typeRoots", NODE_TOOLS / "@types", *files]
    run = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    errors = re.findall(r"(?m)^\S.*(?:\n .*)*", run.stdout)
    ours = [error for error in errors if error.partition("(")[0] not in EXEMPT and not error.startswith("web/core/")]
    for error in ours:
        print(error)
    return not ours and (run.returncode == 0 or bool(errors))


def without_tests(files: list[str]) -> list[str]:
    return [file for file in files if not TESTS.search(file)]


def main() -> None:
    os.chdir(ROOT)
    os.environ["PYTHONPATH"] = str(PYTHON_TOOLS)
    os.environ["MYPYPATH"] = "audit:scripts"
    python, javascript = sources(".py"), sources(".js", ".mjs")
    mypy = "-m mypy --strict --allow-untyped-calls --follow-imports=silent --cache-dir=target/mypy".split()
    outcomes = [
        passes([PYTHON_TOOLS / "bin/ruff", "check", "--output-format=concise"], python),
        passes([sys.executable, *mypy], without_tests(python)),
        passes([NODE_TOOLS / ".bin/eslint", "--config", HERE / "eslint.config.js"], javascript),
        typescript_passes(without_tests(javascript)),
    ]
    sys.exit(not all(outcomes))


main()
