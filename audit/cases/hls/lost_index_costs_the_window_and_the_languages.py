"""An origin that cannot read `hls-index` offers no window, and gives an English player French (P251, P280).

It is killed at 22 s, and its encoder returns with the languages in the other order: at once, or after a newcomer has
come. In the control the file is left alone.
"""

import re
from pathlib import Path
from urllib.parse import urljoin

from _hls import Feed, Playlist, Site, clip, failed, hls_replay, insist, lacking, spans, together, variants, verdict

FIRST, SECOND = clip(22, languages=("eng", "fra")), clip(60, name="second", languages=("fra", "eng"))


def trial(name, is_lost, is_idle):
    site = Site(name, "--hls --rewind 1h", pair=False)
    site.start("A")
    site.nginx()
    feed, master = Feed(FIRST, site.inputs()), site.edge + "/hls/master.m3u8"
    feed.until(12)
    text, _, url = variants(master, site.address(1))
    english = urljoin(url, re.search(r'LANGUAGE="eng?".*URI="(.*)"', text)[1])
    feed.until(22)
    site.kill("A")
    if is_lost:
        Path(site.data("A"), "hls-index").write_bytes(b"\xff" * 4096)
    site.start("A")
    if not is_idle:
        Feed(SECOND, site.inputs(), first=24 * 25).until(36)
    frames, _ = hls_replay(master, site.address(2))
    if is_idle:
        Feed(SECOND, site.inputs(), first=24 * 25).until(36)
    listed = Playlist(*insist(english, site.address(1))[1:]).segments.values()
    heard = {re.search(rb"\x0a\x04(eng|fra)", insist(it, site.address(1))[1])[1].decode() for it, *_ in listed}
    print(f"{name}: a newcomer could play {spans(frames)}, and the English playlist had {sorted(heard)}")
    return lacking(frames, 0, 20) or frames != sorted(set(frames)) or heard != {"eng"}


control, *others = together(
    lambda: trial("kept", False, False), lambda: trial("lost", True, False), lambda: trial("idle", True, True)
)
if control:
    failed("the control lost its window or its language")
verdict(any(others), "the window or the language was lost with the index")
