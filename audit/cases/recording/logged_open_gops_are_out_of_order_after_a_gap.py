"""Video with open groups is recorded through a restart of the origin: H.265 that is only in the log, since the disk is
full, and saved H.264. Nothing marks the splice, so a decoder shows the next seconds out of order (P70, P10).
Control: closed groups."""

import time

from _recording import (
    PORTS,
    Clock,
    Film,
    Origin,
    export,
    failed,
    files_of,
    footage,
    frames_of,
    path,
    runs,
    small_disk,
    verdict,
)

CASES = {"control": (265, 0), "logged": (265, 1), "saved": (264, 1)}
films, frames, origins = {}, {}, {}
for tag, (codec, is_open) in CASES.items():
    coding = f"-c:v libx{codec} -x{codec}-params keyint=50:bframes=3:open-gop={is_open}"
    name = footage(f"{tag}-in.ts", 26, more=coding)
    if tag != "saved":
        small_disk(tag, 128)
        with open(path(f"{tag}/junk"), "wb") as junk:
            junk.write(bytes(114 * 10**6))
    films[tag], frames[tag], origins[tag] = Film(name), frames_of(name), Origin(tag, udp=next(PORTS))
clock = Clock()
feeds = [clock.feed(origin, frames[tag], lost=range(200, 340)) for tag, origin in origins.items()]
[(clock.at(9, it.kill), clock.at(11, it.start)) for it in origins.values()]
[it.join() for it in feeds], time.sleep(1)
back = {}
for tag, origin in origins.items():
    origin.stop()
    for name, flags in (tag, ()), (f"{tag}_sent", ("--rendition", "0")):
        export(f"{name}.ts", tag, *flags)
        got = [it for file in files_of(f"{name}.ts") for it in films[tag].pictures(file) if it >= 0]
        back[tag] = back.get(tag, 0) + sum(after < before for before, after in zip(got, got[1:], strict=False))
        print(f"{name}: {runs(got)}")
        if len(got) < 400:
            failed("the export lacks one side of the gap")
if back.pop("control"):
    failed("the control is out of order")
verdict(any(back.values()), f"the picture steps back up to {max(back.values())} times: {back}")
