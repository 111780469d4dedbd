"""P245, P280: a track of HLS keeps its language.

An encoder with English and French is followed by one that lists French first, or in the control by its like.
Every segment of the replay's English track should be English.
"""

from _feeds import Origin, begin, clip, get, pitch, sandbox, segments, together, tracks

box = begin()
LABELS = "-c:a aac -metadata:s:a:0 language={} -metadata:s:a:1 language={}"
usual = clip(box, "usual.ts", 8, LABELS.format("eng", "fra"), tones=(400, 1000))
swapped = clip(box, "swapped.ts", 8, LABELS.format("fra", "eng"), tones=(1000, 400))


def run(name, second):
    origin = Origin(box, name, "srt", end_after=8)
    for feed in usual, second:
        origin.encoder(feed).wait(60)
    english = tracks(*origin.master(is_ended=True), "AUDIO")["en"]
    heard = [(pitch(get(it)[2]) or 0) > 700 for it in segments(english)]
    print(f"{name}: {sum(heard)} of {len(heard)} English segments are French")
    return heard


control, trigger = together(lambda: run("alike", usual), lambda: run("swapped", swapped))
if any(control) or min(len(control), len(trigger)) < 6:
    sandbox.failed("the control is not sound")
sandbox.verdict(any(trigger), f"{sum(trigger)} English segments are French")
