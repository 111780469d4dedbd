"""Both origins have one file of subtitles, with a cue for each second, and the origin is killed at 22 s. The cues must
go on in order (P485). `late`: the standby was started 10 s into the match. Control: it was there from the start."""

import re
from pathlib import Path
from urllib.parse import urljoin

from _hls import Feed, Playlist, Site, clip, failed, insist, path, together, variants, verdict

FRAMES = clip(32)
CUES = "".join(f"00:00:{it:02}.000 --> 00:00:{it:02}.900\ncue-{it}\n\n" for it in range(32))
Path(path("fr.vtt")).write_text(f"WEBVTT\n\n{CUES}")


def trial(name: str) -> bool:
    """Returns whether a cue was out of its place."""
    site = Site(name, f"--hls --rewind 1h --subtitles fr={path('fr.vtt')}", edge=False)
    site.start("A")
    if name == "control":
        site.start("B")
    feed = Feed(FRAMES, site.inputs())
    if name == "late":
        feed.until(10)
        site.start("B")
    feed.until(22)
    site.kill("A")
    feed.until(33)
    master, _, url = variants(f"{site.url['B']}/hls/master.m3u8")
    _, body, url = insist(urljoin(url, re.findall(r'TYPE=SUBTITLES.*URI="([^"]+)"', master)[0]))
    text = b"".join(insist(it, tries=3)[1] for it, *_ in Playlist(body, url).segments.values())
    cues = [int(it) for it in re.findall(rb"cue-(\d+)", text)]
    print(name, cues)
    return cues != sorted(cues) or max(cues, default=0) < 28


control, late = together(lambda: trial("control"), lambda: trial("late"))
if control:
    failed("the control's cues are wrong")
verdict(late, "the cues after a takeover by a standby that was started late")
