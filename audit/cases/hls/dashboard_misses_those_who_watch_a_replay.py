"""The dashboard leaves out those who watch old video. After the end, an origin's figures stand still, and under `serve`
a replay's traffic is on another match's row.

Three scripted pages at one address take leases at the video's own pace. An app watched live, and has gone. The control
is that the app was counted, and that the pages get video.
"""

import json
import re
import time
from pathlib import Path

from _hls import BOX, Feed, Site, clip, failed, insist, served, sh, stop, together, verdict, wait_for

FRAMES, PAGES = clip(40), 3


def reading(site):
    url = f"http://127.0.0.1:7390/readings?after_ms={int(1000 * time.time()) - 5000}"
    return json.loads(sh(f"{site.enter['A']} curl -s {url}"))[-1]


def play(origin):
    place = "at=0"
    for _ in range(4):
        objects = json.loads(insist(f"{origin}/rewind/lease?{place}&rendition=0&from=origin")[1])["objects"]
        for name, _ in objects or failed("a page got no video"):
            insist(origin + name)
            epoch, seq, count = re.match(r"/rewind/(.*)/(\d+)-(\d+)-", name).groups()
            place = f"after={epoch}/{int(seq) + int(count) - 1}"
            time.sleep(5 / len(objects))


def readings_in_replay(site, origin):
    def read():
        time.sleep(8)
        return [time.sleep(1) or reading(site) for _ in range(8)]

    return together(read, *[lambda: play(origin)] * PAGES)[0]


def most(rows, name):
    return max(it.get(name, (it.get("reading") or {}).get(name, 0)) for it in rows)


def of_origin():
    site = Site("origin", "--rewind 1h --end-after 2", pair=False, edge=False)
    site.start("A")
    Feed(FRAMES, site.inputs())
    app = BOX.watch("app", Path(site.data("A"), "link").read_text().strip(), output="/dev/null")
    time.sleep(5)
    wait_for(lambda: reading(site)["viewers"] == 1, 30) or failed("the app was not counted")
    wait_for(lambda: "plays the replay" in site.said("A"), 120) or failed("there is no replay")
    stop(app)
    rows = readings_in_replay(site, site.url["A"])
    state, watching, sending = rows[-1]["state"], most(rows, "viewers"), most(rows, "egress_bytes_per_second")
    print(f"origin: {state}, with {watching} watching, sending up to {sending} B/s")
    return state != "ending" and watching == PAGES and sending > 50_000


def of_serve():
    site, derby = served("serve", "--rewind 1h", pair=False)
    site.publish(site.stream("add cup"), seconds=26).wait(60)
    site.stream("end cup")
    wait_for(lambda: not any(it["reading"] for it in reading(site)["streams"]), 70) or failed("it runs on")
    site.publish(derby)
    rows = [row for it in readings_in_replay(site, site.url["A"] + "/cup") for row in it["streams"]]
    cup, derby = ([it for it in rows if it["name"] == name] for name in ("cup", "derby"))
    watching, sending = most(cup, "viewers"), [most(it, "egress_bytes_per_second") for it in (cup, derby)]
    print(f"serve: {watching} watch the replay; it and the live match send up to {sending} B/s")
    return watching == PAGES and sending[0] > 50_000 and sending[1] < sending[0] / 4


verdict(not all(together(of_origin, of_serve)), "the figures are above")
