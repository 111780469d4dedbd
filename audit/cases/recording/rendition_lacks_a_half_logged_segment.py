"""An origin that follows HLS in segments of 6 s is stopped in the middle of one. `export --rendition` has none of that
segment, though half of it was sent and logged. Where the saved input is damaged, the log is read, and `export` must
say where the rest is. Control: it is stopped once all has been sent."""

from pathlib import Path

from _hls_input import Site, segments, together
from _recording import Film, export, failed, files, footage, verdict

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
saved = bytearray((file := Path(files("stopped", "input")[0])).read_bytes())
saved[5000] ^= 1
file.write_bytes(saved)
print(said := export("damaged.mp4", "stopped", "--rendition", "0")[1])
is_untold = 300 not in film.pictures("damaged.mp4") and "with no --rendition" not in said
lacking = len(set(range(450)) - set(got["stopped"]))
verdict(300 not in got["stopped"] or is_untold, f"the export lacks {lacking} pictures; left untold: {is_untold}")
