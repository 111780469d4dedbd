"""One encoder feeds both origins, each through an ffmpeg of its own, as in video.md. The first one's feed loses two
datagrams, or is cut for 16 s. The standby's is whole, so the joined export should be too (P132, P433). Control: nothing
is lost."""

import time

from _recording import BOX, Clock, Film, Relay, export, failed, footage, frames_of, pair, runs, verdict

frames = frames_of(footage("in.ts", 50, kbit=1500))
film, FAULTS = Film("in.ts"), {"control": ((), ()), "datagrams": ((500, 800), ()), "cut": ((), range(510, 940))}
pairs = {tag: pair(tag) for tag in FAULTS}
relays = {tag: (Relay(a, FAULTS[tag][0]), Relay(b)) for tag, (a, b) in pairs.items()}
[a.start() for a, _ in relays.values()], time.sleep(1)
clock = Clock()
for tag, (a, b) in relays.items():
    clock.feed(a, frames, FAULTS[tag][1]), clock.feed(b, frames), clock.at(3, b.start)
clock.until(51), BOX.stop_all()
wrong, WANTED = {}, set(range(300, 1150))
for tag, (a, b) in pairs.items():
    export(tag + "-b.ts", b.name)
    status, notes = export(tag + ".ts", a.name, b.name)
    alone, got = film.pictures(tag + "-b.ts"), film.pictures(tag + ".ts")
    wrong[tag] = len(WANTED - set(got))
    print(
        f"{tag}: the standby alone has {runs(alone)}. Joined: pictures {runs(got)}, sound"
        f" {runs(film.sounds(tag + '.ts'))}, and it said {notes!r}"
    )
    if WANTED - set(alone):
        failed("the standby's folder is not whole")
if wrong["control"]:
    failed("the control is not whole")
verdict(any(wrong.values()), f"pictures that are missing or damaged in the joined export: {wrong}")
