"""The proxy of `watch --playlist` tries a CDN's addresses one after another, and gives the first 20 s or so.

The CDN's name has both kinds of address, and the viewer's IPv6 drops every packet. A player must start within 5 s.
It does in the controls: ffmpeg on the CDN's own address, and the proxy with a name that has only IPv4.
Some CDNs give eight addresses of each kind, so that is tried too. All addresses are on this script's own loopback.
"""

import os
import subprocess as sp
import time

from _site import Package, Site, begin, clip, follower, proxy, record, sandbox, together

PATIENCE = 45
box = begin()
SIXES = [f"2001:db8::{it}" for it in range(1, 9)]
for it in SIXES:
    sp.run(["ip", "address", "add", it, "dev", "lo", "nodad"], check=True)
rules = "table ip6 dead { chain in { type filter hook input priority 0; ip6 daddr 2001:db8::/64 drop; }; }"
sp.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)
hosts = [
    "127.0.0.1 localhost four.test both.test many.test",
    f"{SIXES[0]} both.test",
    *(f"{it} many.test" for it in SIXES),
]
for name, text in {"hosts": "\n".join(hosts), "host.conf": "multi on", "gai.conf": ""}.items():
    open(box.path(name), "w").write(text + "\n")
    if os.path.exists("/etc/" + name):
        sp.run(["mount", "--bind", box.path(name), "/etc/" + name], check=True)
package = Package(box, "site", clip(box, "match.ts", 70))
show = follower(box, "origin", Site(package).url)
box.stop(show.origin)
site = Site(package)


def run(host, has_proxy):
    name, url = f"{host}-{'proxy' if has_proxy else 'direct'}", site.url.replace("127.0.0.1", host + ".test")
    url = proxy(box, name + "-watch", show.link, url) if has_proxy else url
    began, (player, file) = time.time(), record(box, name, url)
    sandbox.wait_for(lambda: player.poll() is not None or os.path.exists(file) and os.path.getsize(file), PATIENCE)
    took = time.time() - began if os.path.exists(file) else float("inf")
    box.stop(player)
    print(f"{name}: the first picture took {took:.1f} s")
    return took


*controls, one, eight = together((run, "both", False), (run, "four", True), (run, "both", True), (run, "many", True))
if max(controls) > 5:
    sandbox.failed("a control was slow")
sandbox.verdict(
    max(one, eight) > 5, f"through the proxy the first picture took {one:.1f} s, and {eight:.1f} s with eight"
)
