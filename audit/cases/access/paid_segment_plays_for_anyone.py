"""A paid segment's address, less the buyer's folder, plays for a stranger, at the origin and at nginx (P246, P282).

The control is that the buyer gets the segment at both, and through a CDN, which must be sent on to one address for all.
"""

import re
from pathlib import Path
from urllib.parse import urljoin

from _kit import BOX, EDGE, ORIGIN, WITH_EDGE, Player, ask, failed, nginx, origin, origins_ticket, path, until, verdict

CDN = "11.9.0.1"
origin("match", "red", f"{WITH_EDGE} --require-tickets --rewind 1h", 60)
Path(path("behind.conf")).write_text(f"set_real_ip_from {CDN};\n" + BOX.read("match/edge-nginx.conf"))
nginx("behind.conf")
ticket, got = origins_ticket("match"), []
for server in ORIGIN, EDGE:
    buyer = Player("11.5.0.1", server)
    if not until(lambda: buyer.sees(ticket=ticket) == "red", 30):  # noqa: B023
        failed(f"a buyer at {server} was told {buyer.answer}")
    (own,) = buyer.segments
    bare = re.sub(r"/p[^/]+", "", own)
    for address in bare, bare.replace("/hls/", "/hls/shared/"), own.replace("." + ticket, ""):
        got.append(ask(server, address, "11.6.0.1")[0])
if 200 not in got:
    by_cdn = {"source": CDN, "headers": {"X-Forwarded-For": "11.5.0.1"}}
    status, headers, _ = ask(EDGE, own, **by_cdn)
    if status != 302 or urljoin(own, headers["Location"]) != bare or ask(EDGE, bare, **by_cdn)[0] != 200:
        failed(f"a CDN was told {status}")
    got.append(ask(EDGE, own.replace("." + ticket, ""), **by_cdn)[0])
verdict(any(it < 400 for it in got), f"strangers were answered {got}")
