"""A lone origin's saved input is damaged, in video that is shown again later. The log is whole, so the
export must have every picture and exit with 0 (P5906; docs/broadcaster/recording.md, "The check").
`advert`: one is shown twice. `loop`: a slate of 2 s is shown four times on end. Control: nothing is shown again.
The first 3 s come at once, as from an ffmpeg that has probed its input."""

import shutil
from pathlib import Path

from _hls_input import together
from _playout import Playout
from _recording import Clock, Origin, export, failed, files, files_of, path, runs, verdict

# The places of the first and last damaged pictures, in each of several copies of the folder.
PLACES = ((110, 110), (102, 170))
BACKLOG_S = 3
playout, advert, slate = Playout(18), range(250, 350), range(250, 300)
matches = {
    "control": [*range(100), *advert, *range(100, 125), *range(350, 450), *range(125, 250)],
    "advert": [*range(100), *advert, *range(100, 125), *advert, *range(125, 250)],
    "loop": [*range(100), *slate, *slate, *slate, *slate, *range(100, 250)],
}
feeds = {tag: playout.play(match) for tag, match in matches.items()}


def record(tag: str, feed: list[bytes]) -> None:
    origin, clock = Origin(tag), Clock()
    clock.began -= BACKLOG_S
    clock.feed(origin, feed).join()
    origin.end()


def is_right(tag: str, places: tuple[int, int]) -> bool:
    name = f"{tag}-{places[0]}"
    shutil.copytree(path(tag), path(name))
    file = Path(files(name, "input")[0])
    data = bytearray(file.read_bytes())
    start, end = (data.index(feeds[tag][it][:40]) + 20 for it in places)
    data[start : end + 1] = bytes(it ^ 1 for it in data[start : end + 1])
    file.write_bytes(data)
    status, said = export(f"{name}.mp4", name)
    found = [playout.film.pictures(it) for it in files_of(f"{name}.mp4")]
    print(f"{name}: exit {status}, pictures {[runs(it) for it in found]}: {said}")
    return not status and found == [matches[tag]]


together(record, *feeds.items())
wrong = {tag: [it for it in PLACES if not is_right(tag, it)] for tag in matches}
if wrong.pop("control"):
    failed("the control is wrong")
verdict(any(wrong.values()), f"damage after which the export lacks what the log has, or fails: {wrong}")
