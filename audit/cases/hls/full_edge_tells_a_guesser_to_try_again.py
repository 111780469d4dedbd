"""A stranger who asks a full edge for a payer's segment, with its secret altered, gets 503 and not 403 or 404 (P246).

The control is that the true secret gets 503, so the edge is full.
"""

import re

from _hls import BINARY, Feed, Playlist, Site, clip, failed, get, insist, sh, variants, verdict

site = Site("site", "--hls --end-after 900 --require-tickets", pair=False, budget="3Mbit")
site.start("A")
site.nginx()
Feed(clip(60), site.inputs()).until(10)


def master():
    ticket = sh(f"{BINARY} ticket --key site.key --data {site.data('A')}").strip().split("ticket=")[1]
    return f"{site.edge}/hls/master.m3u8?ticket={ticket}"


playlist = variants(master(), site.address(1))[1][0]
segment, *_ = next(iter(Playlist(*insist(playlist, site.address(1))[1:]).segments.values()))
for nth in range(2, 40):
    if not (listed := variants(master(), site.address(nth), 1)[1]):
        break
    get(listed[0], site.address(nth))
guessed = get(re.sub(r"/[0-9a-f]{20}/", f"/{'1' * 20}/", segment), site.address(50))[0]
if (control := get(segment, site.address(51))[0]) != 503:
    failed(f"the true secret got {control}")
verdict(guessed not in (403, 404), f"the wrong secret got {guessed}")
