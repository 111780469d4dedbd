"""U6. The standby's feed begins within a group of pictures, and the origin dies a second later, within the same group.
Between them they saved every byte, so the joined export should be whole (P411). Control: the standby's feed begins a
group earlier."""

from _recording import BOX, Clock, Film, export, failed, footage, frames_of, pair, runs, verdict

frames = frames_of(footage("in.ts", 16))
film, STARTS = Film("in.ts"), {"control": 155, "fault": 205}
pairs, clock, lost = {tag: pair(tag) for tag in STARTS}, Clock(), {}
for tag, (a, b) in pairs.items():
    clock.feed(a, frames), clock.feed(b, frames, lost=range(STARTS[tag])), clock.at(9, a.kill)
clock.until(17), BOX.stop_all()
for tag, (a, b) in pairs.items():
    status, notes = export(tag + ".ts", a.name, b.name)
    got = film.pictures(tag + ".ts")
    lost[tag] = len(set(range(400)) - set(got))
    print(f"{tag}: status {status}, pictures {runs(got)}, and it said {notes!r}")
if lost["control"]:
    failed("the control is not whole")
verdict(lost["fault"], f"{lost['fault']} saved pictures are left out")
