"""A cache other than our nginx that can reach only the origin which stands by has no HLS (P54, P246, P247).

It must get video with a ticket and none without, and the origin that broadcasts must count its player.
In the control it asks that origin.
"""

import re
import urllib.error
import urllib.request
from pathlib import Path

from _hls import BINARY, Feed, Playlist, Site, clip, failed, frames_in, sh, verdict, wait_for

site = Site("plain", "--hls --require-tickets")
site.start("A")
site.start("B")
feed = Feed(clip(40), site.inputs())
ticket = re.findall(r"ticket=(\S+)", sh(f"{BINARY} ticket --data {site.data('A')} --key {site.name}.key"))[0]
key = Path(site.data("A"), "edge-key").read_text().strip()


def get(url: str, player: str) -> tuple[int, bytes, str]:
    request = urllib.request.Request(url, headers={"Swarmcast-Edge-Key": key, "X-Forwarded-For": player})
    try:
        with urllib.request.urlopen(request, timeout=10) as reply:
            return reply.status, reply.read(), reply.url
    except urllib.error.HTTPError as error:
        return error.code, error.read(), url


def plays(machine: str, player: str) -> bool:
    status, master, url = get(f"{site.url[machine]}/hls/master.m3u8?ticket={ticket}", player)
    if status != 200 or not url.startswith(site.url[machine]):
        return False
    url = url.rsplit("/", 1)[0] + "/" + master.decode().split()[-1]
    segments = [address for address, *_ in Playlist(*get(url, player)[1:]).segments.values()]
    stolen = get(url.replace("." + ticket, ""), player)
    print(f"{machine}: {len(segments)} segments, and without the ticket {stolen[:2]}")
    has_video = bool(segments) and all(frames_in(get(it, player)[1]) for it in segments)
    return has_video and stolen[0] == 403 and stolen[1].startswith(b"ticket-missing")


def players() -> float:
    dashboard = re.findall(r"Dashboard at (http://[^/\s]+)", site.said("A"))[0]
    metrics = sh(f"{site.enter['A']} curl -s {dashboard}/metrics")
    return float(re.findall(r"(?m)^swarmcast_hls_players\S* (\S+)", metrics)[0])


feed.until(12)
if not (plays("A", site.address(1)) and wait_for(lambda: players() == 1, 10)):
    failed("the control's player was not served and counted")
is_served = plays("B", site.address(2)) and wait_for(lambda: players() == 2, 10)
verdict(not is_served, "whether a cache is served by the standby alone")
