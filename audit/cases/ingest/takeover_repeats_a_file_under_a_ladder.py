"""Two origins that play one file through --ladder do not measure their lag, so a takeover repeats all of it (P10,
P489).

The standby is started 5 s after the origin, which is killed at 21 s. The control has no ladder.
"""

from _camera import begin, clip, pair, sandbox, together

box = begin()
match = clip(box, "match.mp4", 45)


def run(name, *flags):
    first, _ = pair(box, name, match, *flags, between=lambda first: first.until(5))
    viewer = first.watch()
    first.until(21)
    box.stop(first.origin)
    first.until(38)
    played = viewer.judge()
    return played, f"{name}: played {played}"


control, trigger = together((run, "plain"), (run, "ladder", "--ladder", "180p:400kbit"))
print(control[1], trigger[1], sep="\n")
if control[0].backward or min(max(it[0].numbers, default=0) for it in (control, trigger)) < 700:
    sandbox.failed("the control repeated pictures, or no standby took over")
sandbox.verdict(trigger[0].backward, f"{trigger[0].repeated} pictures were played twice")
