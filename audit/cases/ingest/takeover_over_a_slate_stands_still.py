"""A takeover over a picture that never changes must repeat no sound, and wait no longer than the standby's lag.

The sound tells the time, or is silent, or begins just before the origin dies. Under a ladder it tells the time too.
"""

import itertools

from _camera import AAC, background, begin, clip, ffmpeg, pair, sandbox, sound, together
from _packets import PROMPT, send, timetable

box = begin()
FIXED = "-c:v libx264 -preset veryfast -pix_fmt yuv420p -sc_threshold 0 -bf 0 -g 25 -qp 30"
FIXED += " -bsf:v filter_units=remove_types=6"  # x264's banner would name the first keyframe for a minute.
camera = clip(box, "camera.ts", 40, size="160x96")


def run(name, lag, silent_until, *flags):
    slate = box.path(f"{name}.ts")
    inputs = f"-f lavfi -i smptebars=s=160x96:r=25 -i {camera} -map 0:v -map 1:a -t 40"
    ffmpeg(f'{inputs} {FIXED} -af "volume=gt(t\\,{silent_until}):eval=frame" {AAC} {PROMPT} {slate}')
    first, second = pair(box, name, "udp", *flags)
    viewer, table = first.watch(), timetable(slate)
    first.roll()
    second.began = first.began + lag
    background(send, first, table)
    background(send, second, table)
    first.until(24)
    box.stop(first.origin)
    first.until(38)
    viewer.judge()
    heard = [it for it in sound(viewer.file) if it is not None]
    back = max((top - it for top, it in zip(itertools.accumulate(heard, max), heard, strict=False)), default=0)
    times = [it for it in viewer.times if it > first.began + 20] + [first.began + 38]
    wait = max(later - earlier for earlier, later in itertools.pairwise(times))
    print(f"{name}: the sound went back by {back:.1f} s, and the viewer waited for {wait:.1f} s")
    return back, wait - lag


*calm, late = together(
    (run, "level", 0, 0),
    (run, "lagging", 4, 0),
    (run, "ladder", 0, 0, "--ladder", "90p:200kbit"),
    (run, "silent", 0, 99),
    (run, "late-sound", 4, 22.5),
)
back, wait = max(it[0] for it in [*calm, late]), max(it[1] for it in calm)
sandbox.verdict(back > 0.7 or wait > 3, f"sound went back by {back:.1f} s, and a wait was {wait:.1f} s over its lag")
