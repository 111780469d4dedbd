"""Each file that needs ffmpeg begins about 0.2 s after the one before, so aligned renditions are dated apart (P10, P56,
P78).

The origin then blames their keyframes, and a change of rendition can repeat video. Of four files, the better three end
at 12.2 s, so the viewer moves to the last. The control has the same video as MPEG-TS.
"""

from _camera import AAC, H264, Show, begin, clip, ffmpeg, sandbox, together

box = begin()
RATES = {"1200k": 12.2, "800k": 12.2, "500k": 12.2, "250k": 26}
for rate, seconds in RATES.items():
    ffmpeg(
        f"-i {clip(box, rate + '.mp4', seconds, H264.replace('400k', rate) + ' ' + AAC)} -c copy"
        f" {box.path(rate + '.ts')}"
    )


def run(kind):
    first, *others = (f"{rate}.{kind}" for rate in RATES)
    show = Show(box, kind, first, *[word for it in others for word in ("--input", it)])
    viewer = show.watch()
    show.until(10.5)
    warnings = show.warnings()
    show.origin.wait(40)
    played = viewer.judge()
    return played, "unaligned_keyframes" in warnings, f"{kind}: played {played}; warnings at 10 s {warnings}"


control, trigger = together((run, "ts"), (run, "mp4"))
print(control[2], trigger[2], sep="\n")
if control[0].backward or control[1] or min(max(it[0].numbers, default=0) for it in (control, trigger)) < 550:
    sandbox.failed("the control is not sound, or a viewer did not move")
sandbox.verdict(
    trigger[0].backward or trigger[1],
    f"{trigger[0].repeated} pictures were played twice; called unaligned: {trigger[1]}",
)
