"""An origin that follows HLS in segments of 6 s is stopped in the middle of one. `export --rendition` has none of that
segment, though half of it was sent and logged. Control: it is stopped once all has been sent."""

from _hls_input import Site, segments, together
from _recording import Film, export, failed, footage, verdict

film = Film(footage("film.ts", 18))
entries = segments("film.ts", 6)
got = {}


def follow(tag: str, stop: float) -> None:
    site = Site(entries, 6)
    site.stop_at(stop, site.origin(tag))
    print(tag, *export(f"{tag}.mp4", tag, "--rendition", "0"))
    got[tag] = film.pictures(f"{tag}.mp4")


together(follow, ("control", 26), ("stopped", 15.5))
if got["control"][:449] != list(range(449)):
    failed("the control is not whole")
lacking = len(set(range(450)) - set(got["stopped"]))
verdict(300 not in got["stopped"], f"the export lacks {lacking} pictures")
