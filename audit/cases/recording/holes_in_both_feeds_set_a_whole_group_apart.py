"""One encoder feeds a pair by UDP. The origin's feed loses pictures 60 to 129, and the standby's 140 to 169.
The origin has the whole group from 150, so the export's first file must have that (P132).
Control: the standby's feed loses nothing."""

from _hls_input import together
from _recording import PORTS, Clock, Film, export, failed, files_of, footage, frames_of, pair, runs, verdict

film, frames = Film(footage("film.ts", 12)), frames_of("film.ts")
holes, FOURTH = {"control": (), "both": range(140, 170)}, set(range(150, 200))


def record(tag: str, lost: range) -> None:
    (a, b), clock = pair(tag, udp=(next(PORTS), next(PORTS))), Clock()
    clock.feed(a, frames, range(60, 130)), clock.feed(b, frames, lost), clock.until(17)
    a.stop(), b.stop()


together(record, *holes.items())
lacks, lost = {}, 0
for tag in holes:
    status, said = export(f"{tag}.mp4", f"{tag}-a", f"{tag}-b")
    found = [film.pictures(it) for it in files_of(f"{tag}.mp4")]
    print(f"{tag}: exit {status}, pictures {[runs(it) for it in found]}: {said}")
    lacks[tag], lost = len(FOURTH - set(found[0])), len(FOURTH.difference(*found))
if lacks["control"]:
    failed("the control is not whole")
verdict(lacks["both"], f"of that group, the first file lacks {lacks['both']} pictures, and no file has {lost}")
