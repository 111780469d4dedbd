"""A main encoder whose picture stops while its sound goes on stays on air, and the backup's pictures are lost (P419).

That happens at 10 s. In the control its sound stops too.
"""

from _camera import Show, begin, clip, exported, ffmpeg, sandbox, together

box = begin()
match, short = clip(box, "match.flv", 40), clip(box, "short.flv", 10)
ffmpeg(f"-i {short} -i {match} -map 0:v -map 1:a -c copy {box.path('blind.flv')}")


def run(name):
    show = Show(box, name, "rtmp")
    viewer = show.watch()
    show.roll()
    show.encode("main", box.path(name + ".flv"), "-max_interleave_delta 200000 " + show.target())
    show.until(2)
    show.encode("backup", match, show.target(is_backup=True), start=2)
    show.until(34)
    warnings = show.warnings()
    counts = [
        len({it.number for it in found} & set(range(500, 750)))
        for found in (viewer.judge().pictures, exported(show, "all.ts")[0])
    ]
    return (
        min(counts),
        f"{name}: of the 250 pictures from 20 to 30 s, {counts[0]} were played and {counts[1]} exported; warnings"
        f" {warnings}",
    )


control, trigger = together((run, "short"), (run, "blind"))
print(control[1], trigger[1], sep="\n")
if control[0] < 240:
    sandbox.failed("the control lost pictures")
sandbox.verdict(trigger[0] < 200, f"{trigger[0]} of the healthy backup's 250 pictures were played and recorded")
