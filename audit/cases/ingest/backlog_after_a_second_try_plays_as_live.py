"""An encoder connects again, and sends its backlog at 1.25 times real time under timestamps that go on. It is played
over 8 s old (journal 2601) if the origin has not yet noticed that the old connection died, or if a first attempt
broke after 1.5 s of video.

Control: the old connection was closed, and the first attempt holds.
"""

import signal

from _camera import Show, begin, clip, sandbox, together

box = begin()
match = clip(box, "match.flv", 60)


def run(name):
    show = Show(box, name, "rtmp")
    viewer = show.watch()
    show.roll()
    first = show.encode("first", match)
    show.until(10)
    first.send_signal(signal.SIGSTOP if name == "unnoticed" else signal.SIGKILL)
    show.until(18.5)
    rest = f"ffmpeg -nostdin -v warning -readrate 1.25 -ss 8 -i {match} -c copy -copypriorss 0 -output_ts_offset 8"
    if name == "twice":
        box.spawn(f"{name}-attempt", f"{rest} -t 1.5 {show.target()}".split()).wait(10)
    box.spawn(f"{name}-second", f"{rest} {show.target()}".split())
    show.until(40)
    played = viewer.judge()
    print(f"{name}: played {played}; {viewer.says()}")
    return played


control, *faults = together((run, "control"), (run, "unnoticed"), (run, "twice"))
if control.too_old or len(control.numbers) < 200:
    sandbox.failed("the control played old video, or nothing")
old = [it.too_old for it in faults]
sandbox.verdict(any(old), f"pictures played over 8 s old: {old}")
