"""Under --ladder, a file of MPEG-TS is resumed by its timestamps, and not by what has been played (P10, P142, P419).

`captured` begins within a group of pictures, as any capture does, and its ffmpeg is killed at 22 s.
`joined` is two recordings end to end, and its origin is restarted at 22 s. The controls play a plain file.
"""

import os
import signal

from _camera import AAC, H264, Show, begin, clip, ffmpeg, sandbox, together

box = begin()
plain = clip(box, "plain.ts", 70, f"{H264} -g 100 {AAC}")
ffmpeg(f"-i {plain} -c copy -f segment -segment_times 15 -reset_timestamps 1 {box.path('half%d.ts')}")
read = lambda name: open(box.path(name), "rb").read()  # noqa: E731
for name, data in ("captured.ts", read("plain.ts")[188 * 100 :]), ("joined.ts", read("half0.ts") + read("half1.ts")):
    with open(box.path(name), "wb") as file:
        file.write(data)


def run(file, fault):
    show = Show(box, f"{file}-{fault}", box.path(file + ".ts"), "--ladder", "180p:400kbit")
    viewer = show.watch()
    show.until(22)
    if fault == "ffmpeg":
        os.kill(show.helper(), signal.SIGKILL)
    else:
        box.stop(show.origin)
        show.start()
    show.until(32)
    played = viewer.judge()
    steps = [(b - a) / 25 for a, b in zip(played.numbers, played.numbers[1:], strict=False)]
    # A fault may cost a second, and the wait for a keyframe. Each ffmpeg gives its first picture twice.
    return min(steps) < -0.2 or max(steps) > 7, len(steps), f"{show.name}: played {played}"


runs = together(
    (run, "plain", "ffmpeg"), (run, "plain", "origin"), (run, "captured", "ffmpeg"), (run, "joined", "origin")
)
print(*[it[2] for it in runs], sep="\n")
if runs[0][0] or runs[1][0] or min(it[1] for it in runs) < 580:
    sandbox.failed("a control jumped, or a run did not resume")
sandbox.verdict(runs[2][0] or runs[3][0], f"resumed in the wrong place: captured {runs[2][0]}, joined {runs[3][0]}")
