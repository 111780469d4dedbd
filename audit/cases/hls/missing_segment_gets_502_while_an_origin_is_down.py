"""A segment with a wrong secret is refused while an origin is down: with 404, or with 502 if that origin, which may
have it, was the last to be asked (P246).

The control is the same request while both origins answer.
"""

import re
import time

from _hls import Feed, Playlist, Site, clip, failed, get, insist, variants, verdict

site, frames = Site("site", "--hls"), clip(40)
for machine in "AB":
    site.start(machine)
site.nginx()
Feed(frames, site.inputs()).until(8)
url = variants(site.edge + "/hls/master.m3u8", site.address(1))[1][0]
segment, *_ = next(iter(Playlist(*insist(url, site.address(1))[1:]).segments.values()))
wrong = re.sub(r"/[0-9a-f]{20}/", f"/{'1' * 20}/", segment)


def answers():
    return {get(wrong, site.address(1))[0] for _ in range(10)}


if (control := answers()) != {404}:
    failed(f"with both origins up, the answers were {control}")
site.kill("A")
time.sleep(5)
after = answers()
verdict(not after <= {404, 502}, f"with the first origin down, the answers were {after}")
