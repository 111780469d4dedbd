"""U21. After the encoder's link has stalled, HLS shows one live subtitle several times (P485, P245).

A cue of 1 s is written at 12.8 s. The feed stalls from 7.9 to 13 s and then catches up, or in the control does not.
The cue is put at each keyframe of the backlog. Pieces of it that touch count as one showing.
"""

import os
import re
from urllib.parse import urljoin

from _camera import AAC, H264, Show, background, begin, clip, sandbox, together
from _packets import PROMPT, follow_hls, get, send, timetable

box = begin()
table = timetable(clip(box, "match.ts", 26, f"{H264} -b:v 150k {AAC} {PROMPT}", size="160x96"))


def seconds(stamp):
    return sum(float(it) * unit for it, unit in zip(stamp.split(":"), (3600, 60, 1), strict=False))


def run(name, stalls):
    os.mkfifo(box.path(name + ".vtt"))
    show = Show(box, name, "-", "--hls", "--subtitles", f"en={name}.vtt")
    background(send, show, [(max(due, 13) if stalls and due > 7.9 else due, it) for due, it in table])
    show.until(12.8)
    with open(box.path(name + ".vtt"), "w") as pipe:
        pipe.write("00:00.000 --> 00:01.000\nGoal!\n\n")
    show.until(16)
    master, url = get(f"http://127.0.0.1:{show.port}/hls/master.m3u8")
    files, _ = follow_hls(urljoin(url, re.search(r'TYPE=SUBTITLES.*URI="(.*)"', master.decode())[1]), 7)
    showings = []
    for cue in re.findall(r"(\S+) --> (\S+)\nGoal!", b"".join(files).decode()):
        start, end = map(seconds, cue)
        if showings and start - showings[-1][1] < 0.1:
            showings[-1][1] = end
        else:
            showings.append([start, end])
    print(f"{name}: the cue is shown at {showings}")
    return len(showings)


control, trigger = together((run, "steady", False), (run, "stalled", True))
if control != 1:
    sandbox.failed("the control did not show the cue once")
sandbox.verdict(trigger != 1, f"one cue is shown {trigger} times")
