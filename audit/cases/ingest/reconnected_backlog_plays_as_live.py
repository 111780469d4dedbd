"""K7. An encoder loses its connection for 14 s, connects again, and sends its backlog at 1.25 times real time.

Its timestamps go on, so nothing over 8 s old should be played, and all should be recorded. In the control it drops its
backlog. In the third run its camera stood still meanwhile, so it keeps level, and must be played again.
In the fourth the origin is killed and started again meanwhile, and the backlog comes at only 1.1 times real time.
"""

from _camera import FPS, Show, Verdict, begin, clip, exported, sandbox, together

box = begin()
match = clip(box, "match.flv", 60)


def run(name, start, speed, is_restarted=False):
    show = Show(box, name, "rtmp")
    viewer = show.watch()
    show.roll()
    show.encode("first", match, "-t 10 " + show.target())
    if is_restarted:
        show.until(12)
        box.stop(show.origin)
        show.start()
    show.until(24)
    rest = f"ffmpeg -nostdin -v warning -readrate {speed} -ss {start} -i {match} -c copy -copypriorss 0"
    box.spawn(f"{name}-second", f"{rest} -output_ts_offset {start} {show.target()}".split())
    show.until(44)
    played, recorded = viewer.judge(), Verdict(exported(show, "all.ts")[0])
    print(f"{name}:\n  played {played}\n  recorded {recorded}")
    return played, recorded


control, backlog, paused, restarted = together(
    (run, "control", 24, 1), (run, "backlog", 10, 1.25), (run, "paused", 10, 1), (run, "restarted", 10, 1.1, True)
)
if control[0].too_old or max(control[0].numbers) < 38 * FPS:
    sandbox.failed("the control played old video, or stopped")
faults = {
    "old video was played": backlog[0].too_old,
    "old video was played after a restart": restarted[0].too_old,
    "the backlog was not recorded": set(range(13 * FPS, 30 * FPS)) - set(backlog[1].numbers),
    "the paused camera was not played again": max(paused[0].numbers) < 24 * FPS,
}
found = [what for what, is_so in faults.items() if is_so]
sandbox.verdict(bool(found), f"faults: {found}")
