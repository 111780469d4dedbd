"""Through the proxy of `watch --playlist`, hls.js stops for good if a segment's address changes between reloads.

In one trial the site signs its segments afresh for each playlist, in the query. In the other its media playlist
redirects to one of three hosts. hls.js must play on. It does in the controls: on each site's own address, and through
the proxy when the token stays the same. No origin is running, so the swarm plays no part.
"""

import itertools
import time

from _site import Package, Site, begin, browse, clip, follower, proxy, sandbox

SECONDS, HOSTS = 30, itertools.cycle(["127.0.0.2", "127.0.0.3", "127.0.0.4"])
box = begin()
package = Package(box, "site", clip(box, "match.ts", 90))
show = follower(box, "origin", Site(package).url)
box.stop(show.origin)


def balance(request, file):
    is_due = file == "video.m3u8" and not request.path.endswith("?sent")
    return is_due and request.reply(302, Location=f"http://{next(HOSTS)}:{balanced.port}/live/video.m3u8?sent")


signed = Site(package, lambda uri: f"{uri}?expires={int(time.time()) + 3600}")
steady = Site(package, lambda uri: f"{uri}?expires=1900000000")
balanced = Site(package, hook=balance, host="0.0.0.0")
urls = {"signed, no proxy": signed.url, "balanced, no proxy": balanced.url}
urls |= {
    name: proxy(box, name, show.link, it.url)
    for name, it in [("steady", steady), ("signed", signed), ("balanced", balanced)]
}
results = browse(SECONDS, *(f"hls.js={it}" for it in urls.values()))
for name, it in zip(urls, results, strict=True):
    print(f"{name}: played {it['played']} s {it['errors']}")
has_stopped = [bool(it["errors"]) or it["played"] < SECONDS - 10 for it in results]
if any(has_stopped[:3]):
    sandbox.failed("a control did not play")
sandbox.verdict(any(has_stopped[3:]), f"hls.js played {[it['played'] for it in results[3:]]} s of {SECONDS}")
