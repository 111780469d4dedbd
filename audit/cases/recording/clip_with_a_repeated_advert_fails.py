"""A lone origin is sent a match in which one advert is shown twice. A clip that has only the second showing is right,
so `export` must exit with 0 (P5906, P6018). Control: the second advert is another one."""

from _hls_input import together
from _playout import Playout
from _recording import Clock, Origin, export, failed, runs, verdict

playout, first, other = Playout(14), range(250, 300), range(300, 350)
matches = {
    tag: [*range(50), *first, *range(50, 100), *second, *range(100, 250)]
    for tag, second in {"control": other, "twice": first}.items()
}


def record(tag: str, match: list[int]) -> None:
    origin = Origin(tag)
    Clock().feed(origin, playout.play(match)).join()
    origin.end()


together(record, *matches.items())
statuses = {}
for tag, match in matches.items():
    statuses[tag], said = export(f"{tag}.mp4", tag, "--from", "6s", "--for", "3s")
    found = playout.film.pictures(f"{tag}.mp4")
    print(f"{tag}: exit {statuses[tag]}, pictures {runs(found)}: {said}")
    if found != match[150:225]:
        failed(f"the clip of {tag} has other pictures")
if statuses["control"]:
    failed("the control's export failed")
verdict(statuses["twice"], f"the export of a right clip exits with {statuses['twice']}")
