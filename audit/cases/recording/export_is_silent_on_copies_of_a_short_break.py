"""A pair with --rewind. The first origin is killed and is back a few seconds later; the standby has broadcast
meanwhile. The first's `rewind` has the pictures that its saved input lacks. recording.md: "`export` says if they may
have more." Control: it is away for 12 s."""

import time

from _recording import Clock, Film, export, failed, footage, frames_of, pair, runs, verdict

film, frames = Film(footage("film.ts", 34, more="-bf 0")), frames_of("film.ts")


def trial(tag, away):
    a, b = pair(tag, [("--rewind", "1h")] * 2)
    clock = Clock()
    feeds = [clock.feed(it, frames) for it in (a, b)]
    clock.until(10.2), a.kill(), clock.until(10.2 + away), a.start()
    [it.join() for it in feeds]
    time.sleep(3)
    a.stop(), b.stop()
    said = export(tag + ".ts", a.name)[1]
    export(tag + "-log.ts", a.name, "--rendition", "0")
    more = sorted(set(film.pictures(tag + "-log.ts")) - set(film.pictures(tag + ".ts")))
    print(f"away {away} s: only --rendition 0 has {len(more)} pictures ({runs(more)}); export said: {said}")
    if not more:
        failed("the copies have nothing more")
    return "--rendition" in said


if not trial("long", 12):
    failed("the control says nothing")
verdict(not trial("short", 4), "what export says of video that only the copies have")
