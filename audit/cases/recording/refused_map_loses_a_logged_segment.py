"""A site answers 503 for its EXT-X-MAP once, or for its first three seconds. The segments are logged, and the next
brings the same section, but the export lacks them. Control: nothing is refused."""

import itertools
import time

from _hls_input import Site, exported, segments, together
from _recording import Film, failed, footage, runs, verdict

film = Film(footage("film.ts", 12))
entries, requests, began = segments("film.ts", 2, "fmp4"), itertools.count(), time.time()


def follow(tag, refuses):
    site = Site(entries, 2, lambda it: it.endswith(".init") and refuses())
    site.stop_at(16, site.origin(tag))


cases = {"control": lambda: False, "once": lambda: next(requests) == 0, "longer": lambda: time.time() < began + 3}
together(follow, *cases.items())
got = {tag: film.pictures(exported(tag)[0]) for tag in cases}
if got.pop("control") != list(range(300)):
    failed("the control is not whole")
verdict(any(it != list(range(300)) for it in got.values()), f"the exports have {[runs(it) for it in got.values()]}")
