"""H.265 with open groups, as x265 makes by default, is recorded through a restart of the origin. The export goes on at
a CRA picture with no end of sequence before it, so a decoder shows the next seconds out of order (P70, P10).
Control: closed groups."""

import time

from _recording import PORTS, Clock, Film, Origin, export, failed, footage, frames_of, runs, verdict

films, frames, origins = {}, {}, {}
for tag, is_open in (("control", 0), ("fault", 1)):
    name = footage(f"{tag}-in.ts", 26, more=f"-c:v libx265 -x265-params keyint=50:open-gop={is_open}")
    films[tag], frames[tag], origins[tag] = Film(name), frames_of(name), Origin(tag, udp=next(PORTS))
clock = Clock()
feeds = [clock.feed(origin, frames[tag], lost=range(200, 340)) for tag, origin in origins.items()]
[(clock.at(9, it.kill), clock.at(11, it.start)) for it in origins.values()]
[it.join() for it in feeds], time.sleep(1)
back = {}
for tag, origin in origins.items():
    origin.stop(), export(f"{tag}.ts", tag)
    got = [it for it in films[tag].pictures(f"{tag}.ts") if it >= 0]
    back[tag] = sum(after < before for before, after in zip(got, got[1:], strict=False))
    print(f"{tag}: {runs(got)}")
if back["control"]:
    failed("the control is out of order")
verdict(back["fault"], f"the picture steps back {back['fault']} times")
