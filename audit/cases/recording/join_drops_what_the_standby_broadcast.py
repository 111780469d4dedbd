"""An origin and its standby each have an encoder, and the origin's begins 2 s earlier. Its source is lost for 20 s
while its pipe stays open, and the standby takes over and records all. The export of both folders should have those 20
s, or at least name the gap (P132, P411). Control: the first origin is down for the same 20 s, so that its connection
ends."""

import time

from _recording import Clock, Film, export, failed, files_of, footage, frames_of, pair, runs, said, verdict

one, other = frames_of(footage("one.ts", 44)), frames_of(footage("other.ts", 44, kbit=350))
film, pairs = Film("one.ts", "other.ts"), {tag: pair(tag) for tag in ("control", "fault")}
clock = Clock()
feeds = [
    it
    for a, b in pairs.values()
    for it in (clock.feed(a, one, lost=range(300, 800)), clock.feed(b, other, lost=range(50)))
]
clock.at(12.3, pairs["control"][0].kill), clock.at(28, pairs["control"][0].start)
[it.join() for it in feeds], time.sleep(1)
[it.stop() for both in pairs.values() for it in both]
lost = {}
for tag, (a, b) in pairs.items():
    export(f"{tag}-b.ts", b.name)
    print(
        f"{tag}: the standby took over: {'now broadcasting' in said(b.name)}; its folder alone has"
        f" {runs(film.pictures(f'{tag}-b.ts'))}"
    )
    for nth, folders in enumerate(((a.name, b.name), (b.name, a.name))):
        status, notes = export(f"{tag}{nth}.ts", *folders)
        got = [it for file in files_of(f"{tag}{nth}.ts") for it in film.pictures(file)]
        lost[tag] = max(lost.get(tag, 0), len(set(range(350, 750)) - set(got)))
        print(f"  export {' '.join(folders)}: status {status}, pictures {runs(got)}, and it said {notes!r}")
if lost["control"]:
    failed("the control lost video")
verdict(
    lost["fault"],
    f"the joined export lacks {lost['fault']} of the 400 pictures from 14 to 30 s, which the standby saved",
)
