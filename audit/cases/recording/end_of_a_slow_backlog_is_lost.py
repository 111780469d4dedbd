"""An HLS site is out of reach for 50 s, and then takes 1.6 s for each segment of 2 s. It lists and serves them all, but
the last of the backlog are never asked for. Control: it is fast."""

import time

from _hls_input import Site, exported, segments, together
from _recording import Film, failed, footage, runs, verdict

film, lost = Film(footage("film.ts", 60)), {}
entries = segments("film.ts", 2)


def follow(tag, delay):
    began = time.time()

    def refuses(it):
        at = time.time() - began
        time.sleep(delay * (at > 55 and it.endswith(".ts")))
        return 5 < at < 55

    site = Site(entries, 2, refuses)
    site.stop_at(112, site.origin(tag))
    pictures = [it for file in exported(tag) for it in film.pictures(file)]
    print(tag, runs(pictures))
    lost[tag] = len(set(range(1499)) - set(pictures))


together(follow, ("control", 0), ("slow", 1.6))
if lost["control"]:
    failed("the control is not whole")
verdict(lost["slow"], f"{lost['slow']} pictures are lost")
