"""A file of fragmented MP4 with x264's own interval between keyframes is sent to nobody, and the origin says `no_input`
(P481, P13).

Each fragment is held until its end and dated by its start. The control is the same video as plain MP4.
"""

from _camera import AAC, H264, Show, begin, clip, ffmpeg, sandbox, together

box = begin()
plain = clip(box, "plain.mp4", 30, f"{H264} -g 250 {AAC}")
ffmpeg(f"-i {plain} -c copy -movflags frag_keyframe+empty_moov+default_base_moof {box.path('fragmented.mp4')}")


def run(name):
    show = Show(box, name, name + ".mp4")
    viewer = show.watch()
    show.until(27)
    warnings, status = show.warnings(), show.origin.wait(100)
    played = viewer.judge()
    return len(
        played.numbers
    ), f"{name}: played {played}; {viewer.says()}; warnings {warnings}; the origin exited with {status}"


control, trigger = together((run, "plain"), (run, "fragmented"))
print(control[1], trigger[1], sep="\n")
if control[0] < 450:
    sandbox.failed("the control lost pictures")
sandbox.verdict(trigger[0] < 450, f"{trigger[0]} of 750 pictures were played")
