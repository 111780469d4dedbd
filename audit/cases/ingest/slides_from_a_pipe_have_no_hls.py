"""HLS players are refused for good if carried MPEG-TS has its pictures over 2 s apart (P54, P245, video.md).

ffmpeg writes a clock reading only with a picture, and a step of over 2 s counts as no time, so nothing is listed.
Slides are 3 s apart. The controls have them 1 s apart, or use --repackage.
"""

from _camera import AAC, H264, Show, background, begin, clip, ffmpeg, sandbox, together
from _packets import PROMPT, follow_hls, send, timetable

box = begin()
match = clip(box, "match.mkv", 30, f"{H264} {AAC}", size="160x96")


def run(name, apart, *flags):
    slides = f"-vf select='not(mod(n\\,{25 * apart}))' -vsync passthrough {H264} -g 1 -tune zerolatency"
    ffmpeg(f"-i {match} {slides} -c:a copy {PROMPT} {box.path(name + '.ts')}")
    show = Show(box, name, "-", "--hls", *flags)
    background(send, show, timetable(box.path(name + ".ts")))
    segments, errors = follow_hls(f"http://127.0.0.1:{show.port}/hls/master.m3u8", 26)
    print(f"{name}: {len(segments)} segments, after {len(errors)} refusals {errors[-1:]}; warnings {show.warnings()}")
    return len(segments)


*controls, trigger = together((run, "close", 1), (run, "repackaged", 3, "--repackage"), (run, "apart", 3))
if min(controls) < 4:
    sandbox.failed("a control has no HLS")
sandbox.verdict(trigger < 4, f"the player got {trigger} segments in 26 s")
