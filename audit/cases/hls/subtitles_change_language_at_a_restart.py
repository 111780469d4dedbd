#!/usr/bin/env python3
"""If a restart adds a language of subtitles before the others, an address that gave English gives French (P245, P280).

The origin is restarted with `--subtitles fr=...` in front of `en=...`, or in the control behind it.
A player that chose English then reads French, and every English file of the first run has changed its content.
"""

import re
import time
from pathlib import Path
from urllib.parse import urljoin

from _hls import Playlist, Site, clip, failed, insist, path, together, variants, verdict

CLIP = clip(60)
for language, offset in ("en", 0), ("fr", 4):
    cues = (f"00:00:{it:02}.200 --> 00:00:{it + 1:02}.800\n{language} words {it}\n" for it in range(offset, 58, 8))
    Path(path(f"{language}.vtt")).write_text("WEBVTT\n\n" + "\n".join(cues))


def trial(name, languages):
    site = Site(name, "--hls --rewind 1h", pair=False, edge=False)
    site.start("A", "--subtitles en=en.vtt", source="clip.ts")
    began = time.time()

    def until(second):
        return time.sleep(max(0, began + second - time.time()))

    until(14)
    master, _, url = variants(site.url["A"] + "/hls/master.m3u8")
    english = urljoin(url, re.search(r'TYPE=SUBTITLES.*LANGUAGE="en".*URI="(.*)"', master)[1])

    def read():
        return {it: insist(it)[1].decode() for it, *_ in Playlist(*insist(english)[1:]).segments.values()}

    before = read()
    site.kill("A")
    site.start("A", "".join(f" --subtitles {it}={it}.vtt" for it in languages), source="clip.ts")
    until(44)
    after = read()

    def words(files):
        return re.findall(r"\w+ words \d+", "".join(files.values()))

    if not words(before) or len(words(after)) < 2:
        failed(f"{name}: too few cues: {words(before)} {words(after)}")
    changed = sum(after.get(it, body) != body for it, body in before.items())
    print(f"{name}: English was {words(before)}, and is now {words(after)}; {changed} addresses changed their content")
    return changed + sum(it.startswith("fr") for it in words(after))


control, wrong = together(lambda: trial("english-first", ["en", "fr"]), lambda: trial("french-first", ["fr", "en"]))
if control:
    failed("the control's subtitles changed")
verdict(wrong, f"{wrong} wrong cues and changed files in the English track")
