"""Both origins make a ladder of one feed, and are parted from each other for 5 s. Both broadcast meanwhile, with other
bytes. A viewer that reaches both should miss no picture, as it would with no ladder.
"""

import time

from _camera import background, sandbox, sp
from takeover_under_a_ladder_skips import run


def part(first, second):
    rules = ["add table inet t", "add chain inet t c { type filter hook input priority 0; }"]
    for one, other in (first, second), (second, first):
        rules.append(f"add rule inet t c udp sport {one.port} udp dport {other.port} drop")
    sp.run(["nft", "; ".join(rules)], check=True)
    background(heal)


def heal():
    time.sleep(5)
    sp.run(["nft", "delete table inet t"], check=True)


faults = run("parted", part, 12.3)
sandbox.verdict(faults, f"{faults} pictures were lost, or other faults")
