"""P251, P267: after the end, the HLS address plays the replay.

One RTMP connection sends 14 s. In the trigger its sound begins 3 s after its picture. hls.js, Shaka and Chromium's
own player each play the replay.
"""

from _feeds import PICTURE, SOUND, Origin, Publisher, begin, clip, in_chromium, sandbox, tags_of, together

box = begin()
PLAYERS = ("hls.js", "Shaka", "Chromium")
tags = tags_of(clip(box, "source.flv", 14))
header = next(body for kind, _, body in tags if kind == SOUND)
late = [(SOUND, 3000, header)] + [it for it in tags if it[0] == PICTURE or it[0] == SOUND and it[1] > 3000]


def broadcast(name, tags):
    origin = Origin(box, name)
    Publisher(origin.inlet).play(tags)
    origin.master(is_ended=True)
    return origin


origins = together(lambda: broadcast("control", tags), lambda: broadcast("late-sound", late))
control, trigger = (in_chromium(box, 45, *(f"{it}={origin.hls}" for it in PLAYERS)) for origin in origins)
for origin, results in zip(origins, (control, trigger), strict=False):
    for player, it in zip(PLAYERS, results, strict=False):
        print(
            f"{origin.name}, {player}: reached {it['time']:.1f} s of 14, with {it['pictures']} pictures {it['errors']}"
        )
judged = [bad for good, bad in zip(control, trigger, strict=False) if good["time"] > 12]
if len(judged) < 2:
    sandbox.failed("the control did not play")
failures = sum(it["time"] < 12 and bool(it["errors"]) for it in judged)
sandbox.verdict(failures, f"{failures} of {len(judged)} players fail on the replay")
