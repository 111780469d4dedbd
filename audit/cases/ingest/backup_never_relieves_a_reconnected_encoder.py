"""An encoder is 14 s behind, and gains too slowly to be played. A prompt backup connects. If the late one got its lag
through a reconnection, the backup never takes over, and viewers have no picture (operating.md, "When the input lags").

Control: it got the same lag on one connection.
"""

from _camera import FPS, Show, begin, clip, sandbox, together

box = begin()
match = clip(box, "match.flv", 90)


def run(name, reconnects):
    show = Show(box, name, "rtmp")
    viewer = show.watch()
    show.roll()
    if reconnects:
        show.encode("first", match, "-t 10 " + show.target())
        show.until(24)
        words = f"-readrate 1.05 -ss 10 -i {match} -c copy -copypriorss 0 -output_ts_offset 10"
    else:
        words = f"-readrate 0.55 -i {match} -c copy"
    box.spawn(f"{name}-late", f"ffmpeg -nostdin -v warning {words} {show.target()}".split())
    show.until(30)
    show.encode("backup", match, show.target(is_backup=True), start=30)
    show.until(80)
    played = viewer.judge()
    print(f"{name}: played {played}")
    return max(played.numbers) / FPS


control, fault = together((run, "control", False), (run, "reconnected", True))
if control < 70:
    sandbox.failed("the control's backup did not take over")
sandbox.verdict(fault < 70, f"after 80 s the last picture played is of second {fault:.0f}")
