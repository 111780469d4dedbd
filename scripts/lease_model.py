#!/usr/bin/env python3
"""A seeded model of leases that no server keeps a table of. It prints a row for each design. See journal 4352.

A lease is a signed note, which any server renews. Each origin's side keeps only sums, by the second in which notes
end. Time goes in seconds, and every note is for one unit of the budget. An edge sends one unit for each holder,
however many copies of its note there are.

    lease_model.py [FIRST_SEED [COUNT]]
"""

import random
import statistics
import sys
from collections import Counter
from dataclasses import dataclass, field, replace

BUDGET = 200
LENGTH, LEAD, GRACE, WINDOW = 25, 5, 25, 10
FAULT, END = 100, 500
# For each viewer in each second.
VANISHES, CHANGES_SIDE, RACES = 0.003, 0.01, 0.05
ANSWERS_LOST = 0.05
ARRIVALS = 4


@dataclass(frozen=True)
class Design:
    # Who admits while parted: "majority" in full, or each from its "half" of what was free.
    admits: str
    # Whose room a side gives out again after a lapse: "any", the "tied", or only those that it "admitted".
    reuses: str
    # A note is good at "both" edges, or only at the one that is "named" in it.
    edges: str = "both"


@dataclass(frozen=True)
class Note:
    holder: int
    end: int
    edge: int = 0
    # The side that issued it while parted, and how: "carried" at first, then "tied", or else "admitted".
    side: int | None = None
    kind: str = "free"


@dataclass
class Side:
    """Both counters are by a note's end, side and kind."""

    issued: Counter[tuple[int, int | None, str]] = field(default_factory=Counter)
    renewed: Counter[tuple[int, int | None, str]] = field(default_factory=Counter)
    # What it may still admit, while parted.
    room: float = 0

    def held(self, now: int) -> int:
        return sum(max(0, count - self.renewed[key]) for key, count in self.issued.items() if key[0] + GRACE >= now)


@dataclass
class Viewer:
    note: Note
    side: int
    # It takes all that the edges allow, and shows copies of its note on both sides.
    cheats: bool


class Model:
    def __init__(self, design: Design, fault: str, cheats: float, seed: int) -> None:
        self.design, self.fault, self.cheats, self.random = design, fault, cheats, random.Random(seed)
        self.sides = [Side()] * 2
        self.viewers: list[Viewer] = []
        self.now = self.holders = self.turned_away = 0
        self.is_parted = False
        # How full the edge is when the fault comes.
        self.crowd = int(BUDGET * self.random.uniform(0.5, 1))

    def alive(self) -> list[int]:
        return [1] if self.fault == "death" and self.is_parted else [0, 1]

    def part(self) -> None:
        whole = self.sides[0]
        half = (BUDGET - whole.held(self.now)) / 2
        self.sides = [Side(whole.issued.copy(), whole.renewed.copy(), half) for _ in range(2)]
        self.is_parted = True

    def has_room(self, index: int) -> bool:
        side = self.sides[index]
        if self.is_parted and self.design.admits == "half":
            return side.room >= 1
        return (not self.is_parted or index == 1) and side.held(self.now) < BUDGET

    def issue(self, index: int, note: Note, kind: str) -> Note:
        note = replace(note, side=index, kind=kind) if self.is_parted else note
        self.sides[index].issued[note.end, note.side, note.kind] += 1
        return note

    def admit(self, index: int, holder: int, edge: int) -> Note | None:
        if not self.has_room(index):
            return None
        self.sides[index].room -= 1
        return self.issue(index, Note(holder, self.now + LENGTH, edge), "admitted")

    def renew(self, index: int, note: Note) -> Note | None:
        is_bound = note.kind == "admitted" or (note.kind == "tied" and self.design.reuses == "tied")
        if note.side not in (None, index) and is_bound and self.design.reuses != "any":
            return self.admit(index, note.holder, note.edge)
        self.sides[index].renewed[note.end, note.side, note.kind] += 1
        kind = "carried" if note.side != index else "tied" if note.kind == "carried" else note.kind
        return self.issue(index, replace(note, end=max(note.end, self.now) + LENGTH - LEAD), kind)

    def count_lapses(self) -> None:
        kinds = {"any": ("carried", "tied", "admitted"), "tied": ("tied", "admitted"), "admitted": ("admitted",)}
        for index, side in enumerate(self.sides):
            for kind in kinds[self.design.reuses]:
                key = (self.now - GRACE - 1, index, kind)
                # A note that was renewed twice counts against the room, so that dropping a copy makes none.
                side.room += side.issued[key] - side.renewed[key]

    def keep_up(self, viewer: Viewer, dead_edge: int | None) -> bool:
        """Returns whether it is still there."""
        note, chance = viewer.note, self.random.random
        if len(self.alive()) == 1 or (self.is_parted and not viewer.cheats and chance() < CHANGES_SIDE):
            viewer.side = self.random.choice(self.alive())
        if self.design.edges == "named" and note.edge == dead_edge:
            viewer.note = note = self.admit(viewer.side, note.holder, 1 - note.edge) or note
        if note.end - self.now <= LEAD:
            if viewer.cheats and self.is_parted and note.side is None and len(self.alive()) == 2:
                # It has the other side tie a copy, and then drops that.
                copy = self.renew(1 - viewer.side, note)
                assert copy is not None
                self.renew(1 - viewer.side, copy)
            if renewal := self.renew(viewer.side, note):
                viewer.note = note if chance() < ANSWERS_LOST else renewal
            elif note.end <= self.now:
                self.turned_away += not viewer.cheats
                return False
        return chance() >= VANISHES

    def draw(self, viewer: Viewer, dead_edge: int | None) -> tuple[int, bool]:
        """What it takes from the edges in this second, and whether that brings it video."""
        note = viewer.note
        edges = {0, 1} if self.design.edges == "both" else {note.edge}
        usable = len(edges - {dead_edge}) if note.end >= self.now else 0
        if viewer.cheats or not usable:
            return usable, usable > 0
        # A race takes its bytes from the viewer's one bucket, so it costs time and not budget.
        return 1, self.random.random() >= RACES

    def run(self) -> tuple[float, float, int]:
        """The most of the budget drawn in any ten seconds, the share watched at the end, and holders turned away."""
        drawn, watching, early = [], [], 0
        for now in range(END):
            self.now = now
            early = self.holders if now <= FAULT else early
            if now == FAULT and self.fault in ("partition", "death"):
                self.part()
            dead_edge = 0 if self.fault == "edge" and now >= FAULT else None
            self.count_lapses()
            self.viewers = [it for it in self.viewers if self.keep_up(it, dead_edge)]
            for _ in range(ARRIVALS if now >= FAULT or len(self.viewers) < self.crowd else 0):
                index, self.holders = self.random.choice(self.alive()), self.holders + 1
                if note := self.admit(index, self.holders, int(dead_edge == 0)):
                    self.viewers.append(Viewer(note, index, self.random.random() < self.cheats))
            draws = [self.draw(it, dead_edge) for it in self.viewers]
            drawn.append(sum(units for units, _ in draws))
            pairs = zip(self.viewers, draws, strict=True)
            counted = (got for it, (_, got) in pairs if it.note.holder <= early or dead_edge is None)
            watching.append(sum(counted))
        peak = max(sum(drawn[at : at + WINDOW]) for at in range(END)) / WINDOW / BUDGET
        span = watching[FAULT + 5 : FAULT + 15] if self.fault == "edge" else watching[-100:]
        whole = watching[FAULT - 1] if self.fault == "edge" else BUDGET
        return peak, statistics.mean(span) / whole, self.turned_away


DESIGNS = [
    Design("majority", "any"),
    Design("half", "any"),
    Design("half", "tied"),
    Design("half", "admitted"),
    Design("half", "tied", "named"),
    Design("half", "admitted", "named"),
]


def main() -> None:
    first = int(sys.argv[1]) if len(sys.argv) > 1 else 1
    seeds = range(first, first + (int(sys.argv[2]) if len(sys.argv) > 2 else 20))
    print("admits, reuses, edges: worst peak | if all cheat | turned away when parted", end="")
    print(" | budget watched after a death | turned away by it | watching 5 to 15 s after an edge dies")
    for design in DESIGNS:
        trials = [("partition", 0.0), ("partition", 1.0), ("death", 0.0), ("edge", 0.0)]
        honest, cheated, death, edge = ([Model(design, *it, seed).run() for seed in seeds] for it in trials)
        figures = [
            *(max(it[0] for it in runs) for runs in (honest + death + edge, cheated)),
            statistics.mean(it[2] for it in honest),
            statistics.mean(it[1] for it in death),
            max(it[2] for it in death),
            statistics.mean(it[1] for it in edge),
        ]
        print(f"{design.admits}, {design.reuses}, {design.edges}:", " | ".join(f"{it:.2f}" for it in figures))


main()
