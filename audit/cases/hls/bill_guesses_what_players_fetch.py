"""The bill is over 3% from nginx's log for HLS players that do not simply follow the broadcast (P192).

On a paid match with two languages, one player has paused, and only reloads its playlist. One has gone back, and takes
the whole window of every track. One asks only for heads. The server is then restarted, and a fourth takes the window
from nginx's cache. The control is that they are all served.
"""

import re
import time
from urllib.parse import urljoin
from urllib.request import Request, urlopen

from _hls import BINARY, Feed, Playlist, Site, clip, failed, insist, sh, variants, verdict, wait_for

FRAMES = clip(10, languages=("eng", "fra"))
site = Site("site", "--hls --rewind 1h --end-after 900 --require-tickets", pair=False)
site.start("A")
site.nginx()
Feed(FRAMES, site.inputs()).until(10)
ticket = sh(f"{BINARY} ticket --key site.key --data {site.data('A')}").strip().split("ticket=")[1]
master = f"{site.edge}/hls/master.m3u8?ticket={ticket}"


def join():
    """The addresses of a new player's playlists, and of all their segments."""
    text, playlists, url = variants(master)
    playlists += [urljoin(url, it) for it in re.findall(r'URI="(.*?)"', text)]
    return playlists, [it[0] for each in playlists for it in Playlist(*insist(each)[1:]).segments.values()]


def fetch(urls):
    if len(urls) < 3 or any(time.sleep(0.02) or insist(it)[0] != 200 for it in urls):
        failed(f"a player was not served: {urls[:3]}")


def shares():
    log, bill = site.edge_log(), site.bill()
    return bill["edge_bytes"] / sum(int(it[2]) for it in log), bill["edge_requests"] / len(log)


def settle():
    time.sleep(1.5)  # nginx writes its log once a second.
    return wait_for(lambda: all(abs(it - 1) <= 0.03 for it in shares()), 15)


fetch(join()[0][:1] * 100)
fetch(join()[1])
for segment in join()[1]:
    urlopen(Request(segment, method="HEAD")).close()
was_true = settle()
site.kill("A")
site.start("A")
fetch(join()[1])
is_true = settle() and was_true
verdict(not is_true, "the bill has {:.1%} of nginx's bytes, and {:.1%} of its requests".format(*shares()))
