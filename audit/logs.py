"""Saying where the logs of a failed check are, and how they end."""

TAIL_LINES = 4
LINE_CHARS = 200
MOST_FILES = 6


def describe(folder):
    """Every process writes to a file whose name ends in `said` or `.log`. The servers' are nearest the top, so they come first."""
    files = sorted([*folder.rglob("*said"), *folder.rglob("*.log")], key=lambda file: (len(file.parts), file))
    lines = []
    for file in files[:MOST_FILES]:
        tail = file.read_text(errors="replace").splitlines()[-TAIL_LINES:]
        lines += [f"--- {file.relative_to(folder)}", *(line[:LINE_CHARS] for line in tail)]
    lines.append(f"--- All {len(files)} logs are in {folder}, until the next run.")
    return "".join(f"\n         {line}" for line in lines)
