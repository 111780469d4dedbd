"""The lag of an encoder that is held in reserve is not counted, so its old video goes on air as live (P2, P10, P139,
P419).

A main encoder and its backup send one camera by RTMP. The main one's link stalls for 3 s, so the backup goes on air.
That link then carries 35% of the stream for 11 s, and after that just the stream. The control has the same fault and no
backup.
"""

import os

from _camera import Link, Show, Verdict, begin, clip, pictures, sandbox, together

box = begin()
match = clip(box, "match.flv", 60)
rate = os.path.getsize(match) / 60


def run(name, has_backup):
    show = Show(box, name, "rtmp")
    link, viewer = Link(show.input_port), show.watch()
    show.roll()
    show.encode("main", match, show.target(link.port))
    if has_backup:
        show.until(2)
        show.encode("backup", match, show.target(is_backup=True), start=2)
    for at, link_rate in (12, 0), (15, 0.35 * rate), (26, rate):
        show.until(at)
        link.rate = link_rate
    show.until(34)
    told = f"the origin showed {show.metrics('input_lag_seconds')} and the warnings {show.warnings()}"
    show.until(50)
    played, exported = viewer.judge(), Verdict(pictures(show.export("all.ts")[0]))
    return played, exported, f"{name}:\n  played {played}\n  {viewer.says()}; at 34 s {told}\n  exported {exported}"


control, trigger = together((run, "no-backup", False), (run, "with-backup", True))
print(control[2], trigger[2], sep="\n")
if len(control[0].numbers) < 200 or len(trigger[0].numbers) < 400 or control[0].too_old or control[0].backward:
    sandbox.failed("the control is not sound")
played, exported, _ = trigger
sandbox.verdict(
    played.too_old or played.backward > 8 or exported.backward > 8,  # Known issue 1671 accounts for 0.3 s.
    f"{played.too_old} pictures were played over 8 s old, and {played.repeated} twice; the export has"
    f" {exported.repeated} twice",
)
