"""A site answers 503 for its playlist for a few seconds, so that several segments are then new at once. The origin
fetches only the last 2 s of them. `export` and `verify` say nothing of the hole (recording.md, "Exporting").
Control: nothing is refused."""

import time

from _hls_input import Site, exported, segments, together
from _recording import Film, failed, footage, runs, verdict

film, got = Film(footage("of2.ts", 30), footage("of6.ts", 30)), {}
entries = {it: segments(f"of{it}.ts", it) for it in (2, 6)}


def follow(tag, seconds, start, end):
    began, asked = time.time(), set()
    site = Site(
        entries[seconds], seconds, lambda it: start < time.time() - began < end if "m3u8" in it else asked.add(it)
    )
    site.stop_at(38, site.origin(tag))
    got[tag] = film.pictures(exported(tag)[0])
    print(f"{tag}: it fetched {len(asked)} of {len(entries[seconds])} segments, and exports {runs(got[tag])}")


together(follow, ("control", 2, 0, 0), ("short", 2, 9.5, 14.5), ("longer", 2, 9.5, 18.5), ("six", 6, 11.5, 18.5))
lost = {tag: len(set(range(750)) - set(it)) for tag, it in got.items()}
if lost.pop("control"):
    failed("the control is not whole")
verdict(any(lost.values()), f"the exports lack up to {max(lost.values())} pictures: {lost}")
