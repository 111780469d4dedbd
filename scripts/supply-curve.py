#!/usr/bin/env python3
"""Plots `served` against `supply`, beside the most that the supply allows.

    supply-curve.py scenarios DIR    writes one scenario for each supply into DIR
    supply-curve.py plot DIR         prints an SVG of the reports (*.json) in DIR
"""
import json
import math
import pathlib
import re
import sys

BASE = pathlib.Path(__file__).parent.parent / "scenarios/studies/calm.toml"
SUPPLIES = [1.0, 1.1, 1.2, 1.3, 1.4, 1.5, 1.7, 2.0]
# The supply of the base scenario, whose uplinks are log-uniform from 1 to SPREAD times the least.
BASE_SUPPLY, SPREAD = 1.99, 40
# IP bytes sent for each stream byte received, at 5% loss and with nothing wasted.
LEAST_WIRE_COST = 1.14


def write_scenarios(folder):
    text = re.sub(r"\b60\b", "240", BASE.read_text())
    for supply in SUPPLIES:
        least = 500 * supply / BASE_SUPPLY
        scaled = text.replace("[500, 20000]", f"[{least:.0f}, {least * SPREAD:.0f}]")
        (folder / f"supply-{supply}.toml").write_text(scaled)


def bound(supply):
    """The largest share of viewers that can feed itself, if the strongest are let in first."""
    def upload_of_top(share):
        return supply * (SPREAD - SPREAD ** (1 - share)) / (SPREAD - 1)
    shares = (step / 1000 for step in range(1001))
    return max(share for share in shares if upload_of_top(share) >= share * LEAST_WIRE_COST)


def plot(folder):
    reports = [json.loads(path.read_text()) for path in folder.glob("*.json")]
    points = sorted((report["supply"], report["served"]) for report in reports)
    x = lambda supply: 60 + (supply - 0.95) * 500
    y = lambda served: 20 + (1 - served) * 560
    path = lambda points: " ".join(f"{x(a):.1f},{y(b):.1f}" for a, b in points)
    print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 640 350" font-family="sans-serif" font-size="13">')
    print('<rect width="640" height="350" fill="white"/>')
    for served in (0.5, 0.6, 0.7, 0.8, 0.9, 1.0):
        print(f'<path d="M60 {y(served):.0f}H620" stroke="#ddd"/><text x="25" y="{y(served) + 4:.0f}">{served}</text>')
    for supply in (1.0, 1.2, 1.4, 1.6, 1.8, 2.0):
        print(f'<text x="{x(supply) - 9:.0f}" y="320">{supply}</text>')
    limit = [(step / 100, bound(step / 100)) for step in range(math.floor(points[0][0] * 100), 204)]
    print(f'<polyline points="{path(limit)}" fill="none" stroke="#888" stroke-dasharray="5 4"/>')
    print(f'<polyline points="{path(points)}" fill="none" stroke="#1565c0" stroke-width="2"/>')
    for supply, served in points:
        print(f'<circle cx="{x(supply):.1f}" cy="{y(served):.1f}" r="3.5" fill="#1565c0"/>')
    print('<text x="320" y="342">supply</text><text x="400" y="150" fill="#1565c0">served, simulated</text>')
    print('<text x="400" y="170" fill="#666">dashed: the most that supply allows</text></svg>')


if __name__ == "__main__":
    commands = {"scenarios": write_scenarios, "plot": plot}
    if len(sys.argv) != 3 or sys.argv[1] not in commands:
        sys.exit(__doc__)
    commands[sys.argv[1]](pathlib.Path(sys.argv[2]))
