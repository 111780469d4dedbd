"""Each form of a subtitle file must give the clean file's cues, or the origin must say what is wrong with it.

WebVTT allows a bare CR, and a cue with no empty line before it. The last two forms are slips of a hand edit.
"""

import re
import time

from _feeds import PORTS, begin, clip, get, sandbox, segments, together, tracks

CLEAN = "WEBVTT\n\n00:00:01.000 --> 00:00:02.500\nGoal\n\n00:00:03.500 --> 00:00:05.000\nOffside\n"
FORMS = {
    "clean": CLEAN,
    "cr": CLEAN.replace("\n", "\r"),
    "no-empty-line": CLEAN.replace("Goal\n\n", "Goal\n"),
    "commas-from-subrip": CLEAN.replace(".", ","),
    "one-decimal": CLEAN.replace(".500", ".5"),
}
box = begin()
source = clip(box, "source.mp4", 8)


def run(nth, form):
    name, port = f"origin{nth}", next(PORTS)
    with open(box.path(f"{nth}.vtt"), "w", newline="") as file:
        file.write(FORMS[form])
    flags = f"--data {name} --listen 127.0.0.1:{port} --dashboard 127.0.0.1:{port + 2} --cap 50Mbit --hls --rewind 1h"
    origin = box.spawn(name, [box.program, "origin", *flags.split(), "--input", source, "--subtitles", f"en={nth}.vtt"])
    sandbox.wait_for(lambda: time.sleep(0.2) or "plays the replay" in box.said(name) or origin.poll() is not None, 60)
    if told := re.search(rf"(?i)(warning|error).*({nth}\.vtt|subtitle|cue).*", box.said(name)):
        return told[0]
    sandbox.wait_for(lambda: time.sleep(0.1) or get(f"http://127.0.0.1:{port}/hls/master.m3u8")[0] == 200, 60)
    _, url, master = get(f"http://127.0.0.1:{port}/hls/master.m3u8")
    text = "".join(get(it)[2].decode() for it in segments(tracks(url, master.decode(), "SUBTITLES")["en"]))
    lengths = {}
    for start, end, words in re.findall(r"(\d+\.\d+) --> [\d:]+:(\d+\.\d+).*\n((?:.+\n)+)", text):
        lengths[words.strip()] = round(lengths.get(words.strip(), 0) + float(end) - float(start), 2)
    return lengths


results = dict(zip(FORMS, together(*[lambda it=it: run(*it) for it in enumerate(FORMS)]), strict=True))
for form, result in results.items():
    print(f"{form}: {result}")
if results["clean"] != {"Goal": 1.5, "Offside": 1.5}:
    sandbox.failed("the control's cues are wrong")
faults = [form for form, it in results.items() if isinstance(it, dict) and it != results["clean"]]
sandbox.verdict(faults, f"forms that are misread with no word: {faults}")
