#!/usr/bin/env python3
"""Old video that is sent while no live video is made is not on the bill (P192, P516, edge.md "The bill").

With no edge, a replay's bytes never reach "From the origin". Under `serve`, what is leased on the edge while a match
is idle never reaches "From the edge". The controls fetch the same video during the broadcast.
"""

import json
import time

from _hls import Feed, Site, clip, failed, rewind, served, sh, together, verdict, wait_for

CLIP = clip(30)


def at_origin():
    site = Site("origin", "--rewind 1h --end-after 2", pair=False, edge=False)
    site.start("A")
    feed = Feed(CLIP, site.inputs())

    def sent():
        return json.loads(sh(f"{site.enter['A']} ip -j -s link show eth0"))[0]["stats64"]["tx"]["bytes"]

    def fetch():
        return [rewind(site.url["A"], most=3) for _ in range(5)]

    feed.until(20)
    live = share("the origin, on air", fetch, sent, lambda: site.report()["origin_bytes"])
    wait_for(lambda: "plays the replay" in site.said("A"), 40)
    time.sleep(2)
    return live, share("the origin, in the replay", fetch, sent, lambda: site.report()["origin_bytes"])


def at_edge():
    site, derby = served("serve", "--rewind 1h", pair=False)
    encoder = site.publish(derby)

    def sent():
        return sum(int(it[2]) for it in site.edge_log())

    def fetch():
        return [rewind(site.url["A"] + "/derby", site.edge + "/derby", most=3) for _ in range(5)]

    time.sleep(20)
    live = share("the edge, on air", fetch, sent, lambda: site.report()["edge_bytes"])
    encoder.wait(40)
    time.sleep(52)

    def fetch_and_end():
        fetch()
        site.stream("end derby")

    return live, share("the edge, while idle", fetch_and_end, sent, lambda: site.report()["edge_bytes"])


def share(name, fetch, sent, billed):
    before = sent(), billed()
    fetch()
    time.sleep(4)
    true, told = sent() - before[0], billed() - before[1]
    print(f"{name}: {true} bytes were sent, and {told:.0f} billed")
    if true < 1e6:
        failed("too little was fetched")
    return told / true


origin, edge = together(at_origin, at_edge)
if not all(0.9 < it[0] < 1.15 for it in (origin, edge)):
    failed("the bill is wrong on air too")
verdict(
    min(origin[1], edge[1]) < 0.9,
    f"off air the bill has {origin[1]:.0%} of the origin's bytes, and {edge[1]:.0%} of the edge's",
)
