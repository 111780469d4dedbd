"""U16. A takeover repeats what was played, where the standby's lag is taken for less than it is (P10, P143).

Over a picture that never changes, one encoder's feed reaches the standby 6 s late, and the sound is heard twice.
With unlike encoders 14 s apart, picture and sound repeat. The control has one encoder, a moving picture and 6 s.
"""

import itertools

from _camera import AAC, H264, background, begin, clip, ffmpeg, pair, sandbox, sound, together
from _packets import PROMPT, send, timetable

box = begin()
FIXED = "-c:v libx264 -preset veryfast -pix_fmt yuv420p -sc_threshold 0 -bf 0 -g 25 -qp 30"
FIXED += " -bsf:v filter_units=remove_types=6"  # x264's banner would name the first keyframe for a minute.
moving = clip(box, "moving.ts", 44, f"{FIXED} {AAC} {PROMPT}", size="160x96")
still, unlike = box.path("still.ts"), box.path("unlike.ts")
ffmpeg(f"-f lavfi -i smptebars=s=160x96:r=25 -i {moving} -map 0:v -map 1:a -t 44 {FIXED} -c:a copy {PROMPT} {still}")
ffmpeg(f"-i {moving} {H264} -bf 0 -nal-hrd cbr -bufsize 32k -c:a copy {PROMPT} {unlike}")


def run(name, own, other, lag):
    first, second = pair(box, name, "udp")
    viewer, tables = first.watch(), [timetable(own), timetable(other)]
    first.roll()
    second.began = first.began + lag
    background(send, first, tables[0])
    background(send, second, tables[1])
    first.until(26)
    box.stop(first.origin)
    first.until(45)
    viewer.judge()
    heard = [it for it in sound(viewer.file) if it is not None]
    back = max(top - it for top, it in zip(itertools.accumulate(heard, max), heard, strict=False))
    print(f"{name}: the sound went back by {back:.1f} s, and reached second {max(heard):.0f}")
    return back, max(heard)


control, *triggers = together(
    (run, "control", moving, moving, 6), (run, "still", still, still, 6), (run, "unlike", moving, unlike, 14)
)
if control[0] > 0.7 or control[1] < 30:
    sandbox.failed("the control repeated sound, or its standby did not take over")
sandbox.verdict(max(triggers)[0] > 0.7, f"the sound went back by {[round(it[0], 1) for it in triggers]} s")
