"""Renditions are lined up by arrival, though their timestamps agree. So if one encoder has more delay, a change of
rendition repeats video one way, and passes over some unreported the other way (P10, P56).

The lower rendition's encoder has 2 s more delay, which is one group of pictures, so nothing warns. The better one's is
killed at 13.5 s, and is back at 24 s. In the control they are level.
"""

from _camera import AAC, H264, PORTS, Show, begin, clip, sandbox, together

box = begin()
better, lower = (
    clip(box, "better.flv", 60),
    clip(box, "lower.flv", 60, f"{H264.replace('400k', '150k')} {AAC}", size="160x96"),
)


def run(name, delay):
    port = next(PORTS)
    show = Show(box, name, "rtmp", "--input", f"rtmp://127.0.0.1:{port}")
    viewer = show.watch()
    show.roll()
    encoder = show.encode("better", better)
    show.until(delay)
    show.encode("lower", lower, show.target(port))
    show.until(13.5)
    warnings = show.warnings()
    box.stop(encoder)
    show.until(24)
    show.encode("better", better, start=24)
    show.until(50)
    played = viewer.judge()
    late_gaps = [b - a - 1 for a, b in zip(played.numbers, played.numbers[1:], strict=False) if a > 500 and b - a > 10]
    unreported = 0 if any(it["unix_ms"] / 1000 > show.began + 22 for it in viewer.skips) else sum(late_gaps)
    return played, unreported, f"{name}: played {played}; {viewer.says()}; warnings before the fault {warnings}"


control, trigger = together((run, "level", 0), (run, "delayed", 2))
print(control[2], trigger[2], sep="\n")
if control[0].backward or control[1] or min(len(it[0].numbers) for it in (control, trigger)) < 800:
    sandbox.failed("the control is not sound")
sandbox.verdict(
    trigger[0].backward or trigger[1],
    f"{trigger[0].repeated} pictures were played twice, and {trigger[1]} were passed over with no report",
)
