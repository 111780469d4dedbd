"""Whatever plays from the CDN must play as well through the proxy, however the CDN misbehaves.

The site signs its segments afresh, and gives each segment a fault that is drawn from SEED and its name. ffmpeg, VLC
and hls.js play it directly, which is the control, and through the proxy with a live swarm.
Nothing may be lost that the control had.
"""

import os
import random
import sys
import time

from _players import Player

sys.path.insert(1, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "reports"))
from _site import Package, Site, begin, browse, clip, follower, proxy, sandbox  # noqa: E402

SEED, SECONDS, SLACK = os.environ.get("SEED", "1"), 50, 10
# Once a CDN has ignored a range, little is taken from the swarm. So only even seeds draw that.
FAULTS = ["none", "slow", "closed", "redirected", "chunked", "trickled"] + ["no ranges"] * (int(SEED) % 2 == 0)
box = begin()
package = Package(box, "site", clip(box, "match.ts", 80))


def misbehave(request, name):
    fault, body = random.Random(SEED + name).choice(FAULTS), package.files.get(name)
    if not body:
        return False
    if fault == "slow":
        time.sleep(0.4)
    if fault == "closed" and request.served > 1:
        request.close_connection = True
        return True
    if fault == "redirected" and "/moved/" not in request.path:
        return request.reply(302, Location="/moved" + request.path)
    if fault == "no ranges":
        return request.reply(200, body)
    if fault in ("chunked", "trickled") and request.headers["Range"] in (None, "bytes=0-"):
        request.wfile.write(b"HTTP/1.1 200 OK\r\nAccess-Control-Allow-Origin: *\r\nTransfer-Encoding: chunked\r\n\r\n")
        for start in range(0, len(body), 20_000):
            piece = body[start : start + 20_000]
            request.wfile.write(b"%x\r\n%s\r\n" % (len(piece), piece))
            time.sleep(0.06 * (fault == "trickled"))
        request.wfile.write(b"0\r\n\r\n")
        return True
    return False


# The token stands for a viewer's session, and the origin's is another.
site = Site(package, lambda uri: f"{uri}?expires={int(time.time()) + 3600}", misbehave)
show = follower(box, "origin", site.url)
urls = {kind: proxy(box, kind + "-proxy", show.link, site.url, "--ignore-query") for kind in ("ffmpeg", "vlc")}
browsers_url = proxy(box, "browser-proxy", show.link, site.url, "--ignore-query")
pairs = {
    kind: [Player(box, f"{kind}-{way}", kind, it) for way, it in (("direct", site.url), ("proxied", url))]
    for kind, url in urls.items()
}
control, browser = browse(SECONDS, f"hls.js={site.url}", f"hls.js={browsers_url}")
print(f"hls.js direct: {control}\nproxied: {browser}\n{box.said('browser-proxy').strip().splitlines()[-1]}")
if control["errors"] or control["played"] < SECONDS - 10:
    sandbox.failed("hls.js hardly played from the CDN")
faults = ["hls.js played less"] * bool(browser["errors"] or browser["played"] < control["played"] - 2)
for kind, pair in pairs.items():
    direct, proxied = (it.stop() for it in pair)
    print(f"direct: {direct}\nproxied: {proxied}\n{box.said(kind + '-proxy').strip().splitlines()[-1]}")
    if len(direct.numbers) < 20 * SECONDS:
        sandbox.failed(f"{kind} hardly played from the CDN")
    # Each may have begun at another segment.
    first, last = max(direct.numbers[0], *proxied.numbers[:1]), direct.numbers[-1] - 75
    lost = {it for it in direct.numbers if first <= it <= last} - set(proxied.numbers)
    if len(lost) > SLACK or proxied.steps_back or proxied.shown.count(None) > direct.shown.count(None):
        faults.append(f"{kind} lost {len(lost)} pictures, and stepped back {len(proxied.steps_back)} times")
sandbox.verdict(len(faults), ", ".join(faults) or "all played as they did from the CDN")
