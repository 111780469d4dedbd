"""An origin that follows HLS is killed and started again: twice in 10 s, after a pause, or while its site refuses the
EXT-X-MAP. Its export lacks segments that the site listed throughout. Control: no restart."""

import time

from _hls_input import Site, exported, segments, together
from _recording import Film, failed, footage, runs, verdict

film, got = Film(footage("long.ts", 36), footage("mp4.ts", 36)), {}
entries = {6: segments("long.ts", 6), 2: segments("mp4.ts", 2, "fmp4")}


def follow(tag, seconds, kills, pause=0, refused_until=0):
    began = time.time()
    site = Site(entries[seconds], seconds, lambda it: it.endswith(".init") and time.time() < began + refused_until)
    for kill in kills:
        origin = site.origin(tag)
        site.clock.until(kill), origin.kill(), origin.wait(), site.clock.until(kill + pause)
    site.stop_at(44, site.origin(tag))
    got[tag] = [picture for file in exported(tag) for picture in film.pictures(file)]


cases = [("twice", 6, [9.5, 19.5]), ("pause", 2, [9], 8), ("map", 2, [7], 0, 7), ("both", 2, [7], 4, 7)]
together(follow, ("control", 6, []), *cases)
if got.pop("control") != list(range(900)):
    failed("the control is not whole")
found = {tag: runs(it) for tag, it in got.items()}
verdict(any(it != list(range(900)) for it in got.values()), f"the exports have {found}")
