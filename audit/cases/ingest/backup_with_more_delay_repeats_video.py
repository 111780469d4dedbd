"""A backup that is further behind the camera than the main encoder repeats the difference, live and in the export (P10,
P419).

It has 3 s more delay, and the main one is killed at 12.8 s. In the control they are level.
"""

from _camera import Show, Verdict, begin, clip, exported, sandbox, together

box = begin()
match = clip(box, "match.flv", 30)


def run(name, delay):
    show = Show(box, name, "rtmp")
    viewer = show.watch()
    show.roll()
    main = show.encode("main", match)
    show.until(2 + delay)
    show.encode("backup", match, show.target(is_backup=True), start=2)
    show.until(12.8)
    box.stop(main)
    show.until(27)
    played, export = viewer.judge(), Verdict(exported(show, "all.ts")[0])
    return played, f"{name}:\n  played {played}\n  exported {export}"


control, trigger = together((run, "level", 0), (run, "delayed", 3))
print(control[1], trigger[1], sep="\n")
if control[0].backward or min(max(it[0].numbers, default=0) for it in (control, trigger)) < 450:
    sandbox.failed("the control repeated pictures, or no backup took over")
sandbox.verdict(trigger[0].backward, f"{trigger[0].repeated} pictures were played twice")
