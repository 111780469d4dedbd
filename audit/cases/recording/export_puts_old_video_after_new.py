"""An origin with --retain is paused for 5 s, so its standby takes over. It then stands by, until --retain has deleted
the input of the time when it broadcast. An export beside it should still be in order, alone or joined (P132, P426).
Control: no pause."""

import itertools
import signal
import time

from _recording import Clock, Film, export, failed, footage, frames_of, pair, runs, said, verdict

frames = frames_of(footage("in.ts", 70, kbit=2000))
film, pairs = Film("in.ts"), {tag: pair(tag, [("--retain", "12MB")] * 2) for tag in ("control", "fault")}
clock, paused = Clock(), pairs["fault"][0]
feeds = [clock.feed(it, frames) for both in pairs.values() for it in both]
clock.at(10, lambda: (paused.signal(signal.SIGSTOP), time.sleep(5), paused.signal(signal.SIGCONT)))
[it.join() for it in feeds], time.sleep(1)
back = {}
for tag, (a, b) in pairs.items():
    for nth, folders in enumerate(((a.name,), (a.name, b.name))):
        status, notes = export(f"{tag}{nth}.ts", *folders)
        got = [it for it in film.pictures(f"{tag}{nth}.ts") if it >= 0]
        back[tag] = max(
            back.get(tag, 0),
            sum(it <= latest for it, latest in zip(got[1:], itertools.accumulate(got, max), strict=False)),
        )
        print(f"export {' '.join(folders)}: status {status}, pictures {runs(got)}, and it said {notes!r}")
if back["control"] or "now broadcasting" not in said("fault-b"):
    failed("the control went wrong, or the standby did not take over")
verdict(back["fault"], f"{back['fault']} pictures come after newer ones")
