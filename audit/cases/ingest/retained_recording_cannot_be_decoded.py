"""Once --retain has deleted a connection's start, its recording has no picture, if SPS and PPS came only there (P70,
P426).

The encoder is GStreamer with h264parse as it comes, by SRT, and nothing fails. The control repeats them at each
keyframe.
"""

from _camera import AAC, H264, Show, begin, clip, exported, gstreamer, sandbox, together

box = begin()
match = clip(box, "match.mp4", 50, f"{H264.replace('400k', '12000k')} -nal-hrd cbr -minrate 12000k {AAC}")


def run(name, parser):
    show = Show(box, name, "srt", "--retain", "70MB")
    gstreamer(show, "encoder", match, parser=parser).wait(80)
    counts = [sum(it.number is not None for it in exported(show, *how)[0]) for how in (["all.mp4"], ["all.ts"])]
    return (
        min(counts),
        f"{name}: the exports in MP4 and MPEG-TS have {counts} pictures; verify exits with"
        f" {box.run('verify', name).returncode}",
    )


control, trigger = together((run, "repeated", "h264parse config-interval=-1"), (run, "once", "h264parse"))
print(control[1], trigger[1], sep="\n")
if not 100 < control[0] < 1250:
    sandbox.failed("the control kept nothing, or everything")
sandbox.verdict(trigger[0] < 100, f"what was retained has {trigger[0]} pictures that can be decoded")
