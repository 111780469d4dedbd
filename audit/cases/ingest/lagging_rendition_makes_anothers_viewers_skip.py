"""While the better rendition's encoder lags, a viewer on HTTP who has moved to the healthy one loses 2 s in every 10
(P3, P55).

The better one's link stalls for 5 s, and then carries just the stream. In the control its encoder is killed instead.
"""

import os

from _camera import AAC, H264, PORTS, Link, Show, begin, clip, sandbox, together

box = begin()
better, lower = (
    clip(box, "better.flv", 80),
    clip(box, "lower.flv", 80, f"{H264.replace('400k', '150k')} {AAC}", size="160x96"),
)


def run(name):
    port = next(PORTS)
    show = Show(box, name, "rtmp", "--input", f"rtmp://127.0.0.1:{port}")
    link, viewer = Link(show.input_port), show.watch("viewer", "--peers", "none")
    show.roll()
    encoder = show.encode("better", better, show.target(link.port))
    show.encode("lower", lower, show.target(port))
    show.until(12)
    if name == "killed":
        box.stop(encoder)
    link.rate = 0
    show.until(17)
    link.rate = os.path.getsize(better) / 80 * 1.01
    show.until(74)
    lag, played = show.metrics("input_lag_seconds"), viewer.judge()
    share = len(set(played.numbers) & set(range(650, 1650))) / 1000
    return share, f"{name}: {share:.1%} of the pictures from 26 to 66 s; played {played}; {viewer.says()}; {lag}"


control, trigger = together((run, "killed"), (run, "lagging"))
print(control[1], trigger[1], sep="\n")
if control[0] < 0.99:
    sandbox.failed("the control lost pictures")
sandbox.verdict(trigger[0] < 0.99, f"the viewer played {trigger[0]:.1%} beside a healthy rendition")
