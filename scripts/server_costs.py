#!/usr/bin/env python3
"""Derives the simulator's costs of servers from reports of `make storm`: server_costs.py JOINS [PAGE]

JOINS is the report of a storm that the servers just kept up with, and PAGE that of one with PAGE=1.
Handshakes, messages and STUN come in the same proportions in every storm, so no report can price them
apart. They keep their present ratios, and are scaled together. The page's bytes get what is left of PAGE.
"""

import json
import re
import sys
from pathlib import Path

TABLE = Path(__file__).resolve().parent.parent / "crates/lab/src/sim/machine/costs.rs"
SCALED = ("HANDSHAKE", "REFUSAL", "MESSAGE", "MESSAGE_IN_ROLE", "STUN_PACKET")
PAGE_BYTES = 380_000


def read_report(path: str) -> tuple[float, dict[str, int]]:
    """All servers' processor time in nanoseconds, and the browsers' counts."""
    try:
        report = json.loads(Path(path).read_text())
        if not report["valid"]:
            sys.exit(f"{path}: that storm proves nothing")
        return 1e9 * sum(server["cpu_s"] for server in report["servers"].values()), report["browsers"]
    except (OSError, ValueError, KeyError) as error:
        sys.exit(f"{path} is not a storm's report: {error!r}")


def cost_of_joins(costs: dict[str, int], counts: dict[str, int]) -> int:
    def count(*names: str) -> int:
        return sum(counts.get(name, 0) for name in names)

    return (
        costs["HANDSHAKE"] * count("sockets_opened", "page_visits")
        + costs["REFUSAL"] * (count("sockets_tried") - count("sockets_opened"))
        + costs["MESSAGE"] * count("messages_sent", "messages_received")
        + costs["STUN_PACKET"] * count("stun_requests")
    )


def main(paths: list[str]) -> None:
    if len(paths) not in (1, 2):
        sys.exit(__doc__)
    rows = re.findall(r"const (\w+): u64 = ([\d_]+);", TABLE.read_text())
    present = {name: int(value) for name, value in rows}
    used, counts = read_report(paths[0])
    derived = {name: round(present[name] * used / cost_of_joins(present, counts)) for name in SCALED}
    for used, counts in map(read_report, paths[1:]):
        pages = counts.get("page_visits", 0) - counts.get("told_to_come_back", 0)
        if pages == 0:
            sys.exit(f"{paths[1]}: no page was served in that storm")
        derived["DOWNLOAD_BYTE"] = round((used - cost_of_joins(derived, counts)) / (pages * PAGE_BYTES))
    for name, cost in derived.items():
        print(f"{name} = {cost:_}  (now {present[name]:_})")


if __name__ == "__main__":
    main(sys.argv[1:])
