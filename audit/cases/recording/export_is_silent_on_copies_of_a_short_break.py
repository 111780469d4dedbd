"""The first origin is killed and is back 4 s later; the standby has broadcast meanwhile. The first's folder has the
standby's log, but not its input. `export` must have the pictures that only that log has, or with a ladder say where
they are. Control: it is away for 12 s."""

import shutil

from _hls_input import together
from _recording import Clock, Film, export, failed, footage, frames_of, pair, path, runs, verdict

film, frames, is_right = Film(footage("film.ts", 34, more="-bf 0")), frames_of("film.ts"), {}


def trial(tag, away, *flags):
    a, b = pair(tag, [flags] * 2)
    clock = Clock()
    clock.feed(a, frames, lost=range(255, 255 + 25 * away)), clock.feed(b, frames)
    clock.until(10.2), a.kill(), clock.until(10.2 + away), a.start()
    clock.until(37), a.stop(), b.stop()
    shutil.rmtree(path(f"{a.name}/copies"))
    said, got = export(tag + ".ts", a.name)[1], film.pictures(tag + ".ts")
    print(f"{tag}: {runs(got)}; export said: {said}")
    is_told = "--rendition" in said or f"{tag}-2.ts" in said
    is_right[tag] = got[:840] == list(range(840)) or (bool(flags) and is_told)


together(trial, ("long", 12), ("short", 4), ("ladder", 4, "--ladder", "90p:200kbit"))
if not is_right.get("long") or len(is_right) < 3:
    failed("the control is not whole")
verdict(not all(is_right.values()), f"whether export has or names the video that only the log has: {is_right}")
