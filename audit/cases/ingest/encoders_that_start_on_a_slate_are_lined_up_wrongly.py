"""Two like encoders that are started on one slate code the same first keyframes, so they are taken for copies of one
stream, with the time between their starts for a delay.

Both are level with the camera, which shows a slate for 14 s. The backup is started 9 s after the main one, which is
killed at 28.8 s. Those 9 s are then lost, live and in the recording, with no notice. In the control there is no slate.
"""

from _camera import AAC, FPS, H264, Show, Verdict, begin, clip, exported, ffmpeg, sandbox, together

box = begin()
camera = clip(box, "camera.flv", 46)


def encoding(name, start, slate):
    cover = f"drawbox=c=blue:t=fill:enable='lt(t,{slate})'"
    ffmpeg(f'-i {camera} -vf "{cover}" -ss {start} -threads 1 {H264} {AAC} {box.path(name)}')
    return start, box.path(name)


def run(name, early, late):
    show = Show(box, name, "rtmp")
    viewer, encoders = show.watch(), {}
    show.roll()
    for (start, file), is_backup in (early, False), (late, True):
        show.until(start)
        encoders[is_backup] = show.encode(f"from-{start}", file, show.target(is_backup=is_backup))
    show.until(28.8)
    box.stop(encoders[False])
    show.until(44)
    played, export = viewer.judge(), Verdict(exported(show, "all.ts")[0])
    lost = len(set(range(15 * FPS, 42 * FPS)) - set(export.numbers)) / FPS
    return lost, export.backward, f"{name}:\n  played {played}\n  {viewer.says()}\n  exported {export}"


moving, still = ([encoding(f"{slate}-{start}.flv", start, slate) for start in (0, 9)] for slate in (0, 14))
control, trigger = together((run, "no-slate", *moving), (run, "slate", *still))
print(control[2], trigger[2], "(The slate's pictures count as spoilt.)", sep="\n")
if control[0] > 3 or control[1]:
    sandbox.failed("the control lost or repeated video")
sandbox.verdict(trigger[0] > 5 or trigger[1], f"the export lacks {trigger[0]:.1f} s, and repeats {trigger[1]} pictures")
