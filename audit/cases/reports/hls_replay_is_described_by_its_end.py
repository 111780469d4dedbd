"""P245, P251, P252: the replay's address gives every language, with its sound, in segments that begin at keyframes.

Each match is followed by an ending that differs from it. In the controls the ending is like the match.
- Its encoder is followed by one with no sound, as for a closing slide.
- It has two languages, and the ending has one.
- Its keyframes are 6 s apart, and those of its last minute 2 s, from the same encoder.
"""

import re
import subprocess as sp

from _feeds import Origin, begin, clip, get, in_chromium, sandbox, segments, together, tracks, variants

box = begin()
TWO = "-c:a aac -metadata:s:a:0 language=eng -metadata:s:a:1 language=fra"
times = ",".join(map(str, [0, 6, 12, *range(18, 84, 2)]))
plain, silent, two, steady, changing = together(
    lambda: clip(box, "plain.flv", 10),
    lambda: clip(box, "silent.flv", 4, "", ()),
    lambda: clip(box, "two.ts", 10, TWO, (400, 1000)),
    lambda: clip(box, "steady.flv", 84, gop=150),
    lambda: clip(box, "changing.flv", 84, f"-c:a aac -force_key_frames {times}", gop=150),
)


def replay(name, scheme, *feeds):
    origin = Origin(box, name, scheme, end_after=8)
    for feed in feeds:
        origin.encoder(feed, getattr(origin, scheme)).wait(120)
    return origin, *origin.master(is_ended=True)


def sound(name, ending):
    origin, _, text = replay(name, "rtmp", plain, ending)
    played = in_chromium(box, 30, f"Shaka={origin.hls}", f"Chromium={origin.hls}")
    codecs = re.search(r'CODECS="[^"]*"', text)
    figures = [f"{it['pictures']} pictures and {it['soundBytes']} bytes of sound" for it in played]
    is_silent = any(it["pictures"] > 100 and not it["soundBytes"] for it in played)
    return is_silent, f"{name}: {codecs and codecs[0]}; Shaka decoded {figures[0]}, and Chromium {figures[1]}"


def languages(name, ending):
    _, url, text = replay(name, "srt", two, ending)
    offered = sorted(tracks(url, text, "AUDIO"))
    return "fr" not in offered, f"{name}: the replay offers {offered}"


def keyframes(name, feed):
    _, url, text = replay(name, "rtmp", feed)
    argv = "ffprobe -v quiet -select_streams v -show_entries packet=flags -of csv=p=0 -".split()
    first = [
        sp.run(argv, input=get(it)[2], capture_output=True).stdout[:1] for it in segments(variants(url, text)[0])[:9]
    ]
    lacking = len(first) - first.count(b"K")
    claim = "has" if "INDEPENDENT-SEGMENTS" in text else "lacks"
    return (
        lacking > 0,
        f"{name}: {lacking} of the first {len(first)} segments begin with no keyframe; it {claim}"
        f" EXT-X-INDEPENDENT-SEGMENTS",
    )


results = together(
    lambda: sound("sound-control", plain),
    lambda: sound("silent-ending", silent),
    lambda: languages("languages-control", two),
    lambda: languages("one-language-ending", plain),
    lambda: keyframes("keyframes-control", steady),
    lambda: keyframes("closer-keyframes-at-the-end", changing),
)
print(*(text for _, text in results), sep="\n")
if any(is_wrong for is_wrong, _ in results[::2]):
    sandbox.failed("a control is wrong")
wrong = sum(is_wrong for is_wrong, _ in results[1::2])
sandbox.verdict(wrong, f"{wrong} of 3 replays are spoilt by their endings")
