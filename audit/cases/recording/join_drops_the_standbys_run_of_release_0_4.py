"""_folders-0.4.tar.gz has two folders that release 0.4.0 wrote, with a key that is for tests only. The standby had been
running for a minute when the origin was started. The origin broadcast for 10 s and was killed, and the standby
broadcast for 10 s more. Both are now upgraded, as if at once, and record a second match, for which the standby comes 14
s late. The joined export should still have all of the first match (P138, P300, P411). Control: the standby is on
time."""

import os
import subprocess as sp
import time

from _recording import (
    BOX,
    FPS,
    PORTS,
    Clock,
    Film,
    Origin,
    export,
    failed,
    files,
    files_of,
    footage,
    frames_of,
    path,
    runs,
    verdict,
    wrong_clock,
)

FIXTURE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "_folders-0.4.tar.gz")
frames, lost = frames_of(footage("second.ts", 22, seed=2)), {}
second = Film("second.ts")
for nth, (tag, delay) in enumerate((("control", 0), ("fault", 14))):
    os.mkdir(path(tag)), sp.run(["tar", "xf", FIXTURE, "-C", path(tag)], check=True)
    a, b, ports = f"{tag}/a", f"{tag}/b", (next(PORTS), next(PORTS))
    export(tag + "-before.ts", a, b)
    first, then = Film(tag + "-before.ts"), wrong_clock(os.path.getmtime(files(b, "log")[-1]) + 3 - time.time())
    origins = [Origin(a, "--standby", f"127.0.0.1:{ports[1]}", port=ports[0], udp=9000 + nth, **then)]

    def standby():
        return origins.append(  # noqa: B023
            Origin(b, "--standby-for", f"127.0.0.1:{ports[0]}", port=ports[1], udp=9010 + nth, **then)  # noqa: B023
        )

    delay or standby()
    clock = Clock()
    feed = clock.feed(origins[0], frames)
    clock.until(delay), delay and standby()
    clock.feed(origins[1], frames, lost=range(delay * FPS)).join(), feed.join(), time.sleep(1), BOX.stop_all()
    status, notes = export(tag + ".ts", a, b)
    was, old, new = (
        len(first.pictures(tag + "-before.ts")),
        *([it for file in files_of(tag + ".ts") for it in film.pictures(file) if it >= 0] for film in (first, second)),
    )
    lost[tag] = was - len(old) + len(set(range(500)) - set(new))
    print(
        f"{tag}: status {status}; of the first match's {was} pictures it has {runs(old)}, and of the second"
        f" {runs(new)}. It said {notes!r}"
    )
if lost["control"]:
    failed("the control is not whole")
verdict(lost["fault"], f"the joined export lacks {lost['fault']} pictures that the folders have")
