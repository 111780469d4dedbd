"""A CDN's rate limit refuses three requests in ten. Needs ffmpeg, chromium and web/dist.

Its own 429 has no Access-Control-Allow-Origin, so a page sees only a failed fetch. If it pays its lease for a whole
object each time, it stands still. In the control the 429 has that header, as our nginx's does.
"""

import itertools
import os
import time

from cdn import HOST, PORTS, Rules, StandIn, serve, side_by_side
from rig import Origin, failed, path, sh, spawn, verdict, wait_for

JUDGED_S = 42
ENCODER = """ffmpeg -nostdin -v error -re -f lavfi -i testsrc2=s=320x180:r=25 -t 150 -c:v libx264 -preset ultrafast
    -tune zerolatency -g 25 -pix_fmt yuv420p -b:v 600k -maxrate 600k -bufsize 600k -f mpegts -"""
CHROMIUM = "chromium --headless --no-sandbox --disable-gpu --remote-debugging-port=0 --disable-background-networking"
PAGE = """<!doctype html><video id="video" muted autoplay></video><script src="/swarmcast.js"></script><script>
const player = new Swarmcast({ peers: "none" });
player.attachMedia(video);
player.loadSource("LINK");
setInterval(() => fetch(`/look?${video.getVideoPlaybackQuality().totalVideoFrames}`), 200);
</script>"""


class RateLimited(StandIn):
    def __init__(self, refusal_headers):
        super().__init__(Rules())
        self.refusal_headers, self.is_limiting, self.requests = refusal_headers, False, itertools.count()

    def answer(self, url, request):
        if self.is_limiting and next(self.requests) % 10 in (0, 1, 5):
            return 429, self.refusal_headers, b""
        return super().answer(url, request)


def open_page(name, link):
    """Returns when each count of pictures was first seen, which goes on growing."""
    seen = {}

    def answer(url, _):
        if url.startswith("/look?"):
            seen.setdefault(url, time.time())
            return 200, {"cache-control": "no-store"}, b""
        if url == "/":
            return 200, {"content-type": "text/html"}, PAGE.replace("LINK", link).encode()
        if not os.path.isfile("web/dist" + url):
            return 404, {}, b""
        kind = "application/wasm" if url.endswith(".wasm") else "text/javascript"
        return 200, {"content-type": kind}, open("web/dist" + url, "rb").read()

    site = serve(answer)
    options = [f"--user-data-dir={path(name)}.profile", f"--unsafely-treat-insecure-origin-as-secure={site}"]
    spawn(name + "-chromium", [*CHROMIUM.split(), *options, site + "/"])
    return seen


def trial(name, cache):
    port = next(PORTS)
    flags = f"--listen {HOST}:{port} --cap 2500kbit --bitrate 700kbit --edge {cache.url} --edge-budget 500Mbit"
    origin = Origin(name, *flags.split(), feeding=False)
    cache.start(origin, [port])
    spawn(name + "-ffmpeg", ENCODER.split(), stdout=origin.process.stdin)
    time.sleep(3)
    seen = open_page(name, origin.link)
    if not wait_for(lambda: len(seen) > 50, 80):
        failed(f"{name}: the page did not begin to play")
    cache.is_limiting, began = True, time.time()
    time.sleep(JUDGED_S)
    times = [began, *(at for at in list(seen.values()) if at > began), time.time()]
    stills = [round(after - before, 1) for before, after in itertools.pairwise(times) if after - before > 0.8]
    print(f"{name}: the picture stood still for {stills} s, in {next(cache.requests)} requests")
    return round(sum(stills), 1)


# With loopback alone, a browser takes itself to be offline.
sh(f"ip link add d0 type veth peer name d1 && ip addr add {HOST}/24 dev d0 && ip link set d0 up && ip link set d1 up")
caches = {"control": RateLimited({"access-control-allow-origin": "*"}), "bare": RateLimited({})}
stills = side_by_side(trial, caches)
if stills["control"] >= 2:
    failed("the control's picture stood still")
verdict(stills["bare"] > 2, f"seconds of {JUDGED_S} for which the picture stood still: {stills}")
