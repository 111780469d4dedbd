"""A steady lag is put down to drift, so the delay that `watch` reports becomes too young (P12, P140).

A pipe's writer falls 4 s behind at 8 s, and stays so until 150 s, or for as many seconds as a second argument says.
In the control it stays prompt.
"""

import statistics
import sys

from _camera import Show, begin, clip, sandbox, together

box = begin()
SECONDS = int(sys.argv[2]) if sys.argv[2:] else 150
with open(clip(box, "match.ts", SECONDS), "rb") as file:
    data = file.read()
starts = [at for at in range(0, len(data), 188) if data[at + 1 : at + 3] == b"\x41\x00"]


def run(name, lag):
    show = Show(box, name, "-")
    viewer = show.watch()
    show.until(1)
    show.roll()
    for n, (start, end) in enumerate(zip([0, *starts[1:]], starts[1:], strict=False)):
        show.until(n / 25 + lag * (n >= 200))
        show.origin.stdin.write(data[start:end])
    shown = show.metrics("input_lag_seconds")
    # When each keyframe was made by the viewer's account, beside the camera's, which makes one every 2 s.
    made = [
        (it["unix_ms"] - it["delay_ms"]) / 1000 - show.began
        for it in box.events(viewer.name)
        if it["event"] == "played" and it["keyframe"]
    ]
    errors = [(it + 0.3) % 2 - 0.3 for it in made if it > 14]
    drift = statistics.median(errors[-5:]) - statistics.median(errors[:5])
    return (
        drift,
        f"{name}: the true lag is {lag} s, the origin shows {shown}, and the reported delay has become {drift:.2f} s"
        f" too young",
    )


control, trigger = together((run, "prompt", 0), (run, "late", 4))
print(control[1], trigger[1], sep="\n")
if abs(control[0]) > 0.05:
    sandbox.failed("the control drifted")
sandbox.verdict(trigger[0] > 0.1, f"the reported delay lost {trigger[0]:.2f} s in {SECONDS} s")
