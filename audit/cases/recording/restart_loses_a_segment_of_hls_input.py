"""An origin that follows HLS in segments of 6 s is restarted in the middle of one. Its export lacks all of that
segment, though the site had it throughout. Control: no restart."""

from _hls_input import Site, exported, segments, together
from _recording import Film, failed, footage, runs, verdict

film = Film(footage("film.ts", 30))
entries = segments("film.ts", 6)


def follow(tag, stops):
    site = Site(entries, 6)
    for stop in stops:
        site.stop_at(stop, site.origin(tag))


cases = {"control": [38], "early": [9.5, 38], "late": [17, 38]}
together(follow, *cases.items())
got = {tag: film.pictures(exported(tag)[0]) for tag in cases}
if got.pop("control") != list(range(750)):
    failed("the control is not whole")
verdict(any(it != list(range(750)) for it in got.values()), f"the exports have {[runs(it) for it in got.values()]}")
