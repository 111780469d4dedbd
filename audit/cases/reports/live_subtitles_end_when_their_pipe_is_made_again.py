"""If the pipe of `--subtitles` is deleted and made again, the origin never reads it again, and does not say so.

A captioner's script does that as it starts again, after 6 s. The cues that follow must be in the log.
They are in the control, where the script starts again and keeps the pipe.
"""

import os
import re

from _site import Show, begin, caption, clip, runs, sandbox, together

box = begin()
match, WANTED = clip(box, "match.mkv", 18), set(range(9, 15))


def run(name, makes_again):
    os.mkfifo(pipe := box.path(name + ".vtt"))
    show = Show(box, name, "rtmp", "--subtitles", f"en={pipe}")
    show.roll()
    show.encode("encoder", match)
    caption(show, pipe, range(2, 6))
    show.until(6)
    if makes_again:
        os.remove(pipe)
        os.mkfifo(pipe)
    caption(show, pipe, range(7, 16))
    warnings = [it for it in show.warnings() if "subtitle" in it]
    show.origin.terminate()
    show.origin.wait()
    events = re.findall(
        rb"emsg.{0,120}?\0en\0(\d+)", open(show.export("log.mp4", "--rendition", "0")[0], "rb").read(), re.S
    )
    cues = sorted({int(it) for it in events})
    print(f"{name}: cues {runs(cues)}, warnings {warnings}")
    return set(cues), warnings


(control, _), (trial, _) = together((run, "kept", False), (run, "made-again", True))
if WANTED - control or not trial:
    sandbox.failed("the control lacks cues, or the trial has none")
sandbox.verdict(WANTED - trial, f"{len(WANTED - trial)} of {len(WANTED)} later cues were lost")
