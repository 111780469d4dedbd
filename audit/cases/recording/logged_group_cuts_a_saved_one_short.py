"""One encoder feeds two origins. The first has the match only in its log, since its disk is full. The standby has saved
it but for a gap, and its feed is later, or its clock is wrong. The join fills the gap from the log, but places that by
the clocks, and so drops pictures that both have (recording.md, "Exporting").

Control: the same with room on the first's disk.
"""

import time

from _recording import (
    PORTS,
    Clock,
    Film,
    export,
    failed,
    footage,
    frames_of,
    pair,
    path,
    runs,
    small_disk,
    verdict,
    wrong_clock,
)

frames, film, pairs = frames_of(footage("one.ts", 30)), Film("one.ts"), {}
# How much later the standby's feed is, and how far ahead its clock.
CASES = {"control": (3, 3), "later": (1, 0), "latest": (4, 0), "ahead": (0, 8), "behind": (0, -8), "far": (0, 20)}
for tag, (_, ahead) in CASES.items():
    if tag != "control":
        small_disk(f"{tag}-a", 128)
        with open(path(f"{tag}-a/junk"), "wb") as junk:
            junk.write(bytes(114 * 10**6))
    _, standby = pairs[tag] = pair(tag, udp=(next(PORTS), next(PORTS)))
    if ahead:
        standby.kill(), standby.start(**wrong_clock(ahead))
feeds = []
for tag, (first, standby) in pairs.items():
    late = Clock()
    late.began += CASES[tag][0]
    feeds += [Clock().feed(first, frames), late.feed(standby, frames, lost=range(325, 475))]
[it.join() for it in feeds], time.sleep(1.5)
[it.kill() for both in pairs.values() for it in reversed(both)]
wrong = {}
for tag, (a, b) in pairs.items():
    for nth, folders in enumerate(((a.name,), (a.name, b.name), (b.name, a.name))):
        status, _ = export(f"{tag}{nth}.ts", *folders)
        got = film.pictures(f"{tag}{nth}.ts")
        print(f"export {' '.join(folders)}: status {status}, pictures {runs(got)}")
        if set(range(700)) - set(got):
            (nth == 0 or tag == "control") and failed("the control, or the first's own folder, is not whole")
            wrong[tag] = runs(got)
verdict(wrong, f"joins that lack pictures, though the first folder alone is whole: {wrong}")
