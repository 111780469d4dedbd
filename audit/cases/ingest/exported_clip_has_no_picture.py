"""`export --from` into MPEG-TS has no picture if the encoder sent SPS and PPS only at its start (P70, P133, P428).

The encoder is GStreamer with h264parse as it comes, by SRT, and nothing fails. The control repeats them at each
keyframe.
"""

from _camera import Show, begin, checksums, clip, exported, gstreamer, sandbox, together

box = begin()
match = clip(box, "match.mp4", 18)
true = checksums(match)


def run(name, parser):
    show = Show(box, name, "srt")
    gstreamer(show, "encoder", match, parser=parser).wait(40)
    found, said = exported(show, "goal.ts", "--from", "7s", "--for", "6s")
    whole = sum(it.checksum in true for it in found)
    return whole, f"{name}: export --from 7s --for 6s gave {whole} whole pictures, and said {said!r}"


control, trigger = together((run, "repeated", "h264parse config-interval=-1"), (run, "once", "h264parse"))
print(control[1], trigger[1], sep="\n")
if control[0] < 150:
    sandbox.failed("the control lost pictures")
sandbox.verdict(trigger[0] < 150, f"the clip has {trigger[0]} pictures that can be decoded")
