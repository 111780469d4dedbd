"""K1027. If timestamps jump ahead within an encoder's backlog, the rest of it is played as live (P2, P139).

From 4 s on the link carries a quarter of the feed, until that is 10.5 s behind, and then it keeps level.
The timestamps jump by 100 s at the picture of second 10. In the control they do not.
"""

from _camera import AAC, H264, Show, begin, clip, ffmpeg, sandbox, together
from _packets import PROMPT, send, timetable

box = begin()
match = clip(box, "match.flv", 24, f"{H264} -bf 0 {AAC}", size="160x96")


def run(name, jump):
    tables = []
    for offset in 10, 10 + jump:
        ffmpeg(f"-i {match} -c copy {PROMPT} -output_ts_offset {offset} {box.path(name + '.ts')}")
        tables.append(timetable(box.path(name + ".ts")))
    table = [it for it in tables[0] if it[0] < 9.99] + [it for it in tables[1] if it[0] >= 9.99]
    show = Show(box, name, "-")
    viewer = show.watch()
    show.roll()
    send(show, [(due + min(max(3 * (due - 4), 0), 10.5), it) for due, it in table])
    warnings, played = show.warnings(), viewer.judge()
    print(f"{name}: played {played}; {viewer.says()}; warnings {warnings}")
    return played


control, trigger = together((run, "steady", 0), (run, "jumping", 100))
if control.too_old or len(control.numbers) < 50:
    sandbox.failed("the control is not sound")
sandbox.verdict(trigger.too_old, f"{trigger.too_old} pictures were played over 8 s old")
