"""After a restart under a running encoder, a file of --subtitles begins again, and stays that much late (P485, P405).

The origin is restarted at 13 s. In the control it is the encoder that is restarted.
"""

import bisect
import re

from _camera import Show, begin, clip, sandbox, together

box = begin()
match = clip(box, "match.flv", 40)
with open(box.path("match.vtt"), "w") as file:
    file.write(
        "WEBVTT\n\n" + "".join(f"00:{at:02}.500 --> 00:{at:02}.900\nsaid at {at}.\n\n" for at in range(0, 40, 3))
    )


def run(fault):
    show = Show(box, fault, "udp", "--subtitles", "fr=match.vtt")
    viewer = show.watch("viewer", "--format", "mp4")
    show.roll()
    encoder = show.encode("encoder", match)
    show.until(13)
    box.stop(encoder if fault == "encoder" else show.origin)
    show.until(14)
    show.encode("encoder", match, start=14) if fault == "encoder" else show.start()
    show.until(33)
    viewer.judge()
    with open(viewer.file, "rb") as signed:
        found = re.finditer(rb"said at (\d+)\.", signed.read())
    cues = [
        (int(it[1]), round(viewer.times[bisect.bisect_right(viewer.ends, it.start())] - show.began, 1)) for it in found
    ]
    return (
        max((abs(came - at) for at, came in cues), default=0),
        cues,
        f"{fault} restarted: each cue's time, and when it came: {cues}",
    )


control, trigger = together((run, "encoder"), (run, "origin"))
print(control[2], trigger[2], sep="\n")
if control[0] > 5 or min(len(it[1]) for it in (control, trigger)) < 7:
    sandbox.failed("the control is not sound")
sandbox.verdict(trigger[0] > 5, f"cues came up to {trigger[0]:.1f} s from their pictures")
