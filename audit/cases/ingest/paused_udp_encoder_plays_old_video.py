"""After 3 s of silence a UDP sender is taken for a new encoder, so its backlog passes for live (P2, P139, P419).

The rest of the group of pictures that it paused in is also left out of the export, though it was delivered.
ffmpeg is stopped for 14 s. The control is the same ffmpeg on a pipe, which the manual says is treated alike.
"""

from _camera import Show, Verdict, begin, clip, exported, pause, sandbox, together

box = begin()
match = clip(box, "match.flv", 45)


def run(name, source):
    show = Show(box, name, source)
    viewer = show.watch()
    show.roll()
    encoder = (
        show.encode("encoder", match)
        if source == "udp"
        else show.encode("encoder", match, "-f mpegts -", stdout=show.origin.stdin)
    )
    show.until(11)
    pause(encoder.pid, 14)
    show.until(35)
    warnings = show.warnings()
    played = viewer.judge()
    export, raw = (Verdict(exported(show, *it)[0]) for it in (["all.ts"], ["raw.ts", "--raw"]))
    left_out = len({it for it in raw.numbers if it < 750} - set(export.numbers))
    return (
        played,
        left_out,
        f"{name}:\n  played {played}\n  {viewer.says()}; warnings {warnings}\n  exported {export}\n  --raw has {raw}",
    )


control, trigger = together((run, "pipe", "-"), (run, "udp", "udp"))
print(control[2], trigger[2], sep="\n")
if control[0].too_old or control[1] or min(len(it[0].numbers) for it in (control, trigger)) < 300:
    sandbox.failed("the control is not sound")
sandbox.verdict(
    trigger[0].too_old or trigger[1],
    f"{trigger[0].too_old} pictures were played over 8 s old; the export lacks {trigger[1]} that were saved",
)
