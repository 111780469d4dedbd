"""One encoder feeds both origins, each through an ffmpeg of its own, so their timestamps differ. The first origin is
killed, and comes back with its clock 30 s out, as after a reboot. Later the standby dies. Between them they have every
group, so the joined export should be whole "even if their clocks or their timestamps differ" (P433). Control: it comes
back with the right time."""

import time

from _recording import (
    BOX,
    Clock,
    Film,
    Relay,
    export,
    failed,
    footage,
    frames_of,
    pair,
    repeats,
    runs,
    verdict,
    wrong_clock,
)

frames = frames_of(footage("in.ts", 56))
film, STEPS = Film("in.ts"), {"control": 0, "behind": -30, "ahead": 30}
relays = {tag: [Relay(it) for it in pair(tag)] for tag in STEPS}
[a.start() for a, _ in relays.values()], time.sleep(1)
clock = Clock()
for tag, (a, b) in relays.items():
    clock.feed(a, frames), clock.feed(b, frames), clock.at(3, b.start), clock.at(45, b.origin.kill)
    clock.at(17, lambda a=a: BOX.stop(a.origin.process, a.process))
    clock.at(23, lambda a=a, tag=tag: (a.origin.start(**wrong_clock(STEPS[tag])), a.start()))
clock.until(57), BOX.stop_all()
is_whole = {}
for tag, (a, b) in relays.items():
    status, notes = export(tag + ".ts", a.origin.name, b.origin.name)
    got = film.pictures(tag + ".ts")
    is_whole[tag] = got[:1350] == list(range(1350)) and not repeats(got)
    print(f"{tag}: status {status}, pictures {runs(got)}, and it said {notes!r}")
if not is_whole["control"]:
    failed("the control is not whole")
verdict(not all(is_whole.values()), f"whole, and in order: {is_whole}")
