"""A playlist goes on in fragmented MP4 after MPEG-TS, as when a packager is replaced. The export must have every
picture. Control: it goes on in MPEG-TS."""

from _hls_input import Site, exported, segments, together
from _recording import Film, failed, ffmpeg, footage, runs, verdict

film = Film(footage("film.ts", 12))
ffmpeg("-i film.ts -c copy again.ts")
first, got = segments("film.ts", 2), {}


def follow(tag, rest):
    site = Site([*first[:3], "#EXT-X-DISCONTINUITY\n" + rest[3], *rest[4:6]], 2)
    site.stop_at(16, site.origin(tag))
    got[tag] = runs([it for name in exported(tag) for it in film.pictures(name)])


together(follow, ("control", first), ("fmp4", segments("again.ts", 2, "fmp4")))
if got["control"] != "0-299":
    failed(f"the control has {got['control']}")
verdict(got["fmp4"] != "0-299", f"the export has pictures {got['fmp4']}")
