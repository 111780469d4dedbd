"""Data folders that release 0.5.0 wrote open whole: matches, links, tickets, exports, replays and bills.

`_folders-0.5.tar.xz` has those of a pair of `origin`s and of a `serve` pair, each with `--rewind`, `--hls` and a
takeover, and what that release answered from them. Its keys are for this case alone. Running this on release 0.5.0
with WRITE=1 made it. Do not write it again with a later release.
"""

import json
import os
import re
import time
from pathlib import Path

from _hls import BOX, Feed, Site, clip, get, hls_replay, path, rewind, sh, together, verdict
from _old_folders import bill, differences, piped

ARCHIVE = Path(__file__).resolve().with_name("_folders-0.5.tar.xz")
ORIGINS = Site("origin", "--hls --rewind 1h --end-after 6", edge=False)
SERVERS = Site("serve", "--hls --rewind 1h", command="serve", edge=False)
MATCHES = ("free", "paid", "later")


def start(site):
    for it in "BA":
        site.start(it)


def ask_origins():
    url = ORIGINS.url["B"]
    return {
        "bill": bill(ORIGINS),  # First, since a replay adds to it.
        "link": Path(ORIGINS.data("A"), "link").read_text(),
        "export": piped(ORIGINS.data("A"), ORIGINS.data("B")),
        "leases": rewind(url)[0],
    }


def ask_servers(ticket):
    url, listed = SERVERS.url["B"], {it: SERVERS.stream(f"list {it}", "B") for it in MATCHES}
    fields = ("id", "link", "publish", "settings", "title")
    answers = {name: {field: it[field] for field in fields} for name, it in listed.items()}
    # A paid link has gained a pin, and the rest of it must stay. See journal 2705.
    answers["paid"]["link"] = re.sub("&pin=[0-9a-f]{32}", "", answers["paid"]["link"], count=1)
    for name in MATCHES[:2]:
        folders = [SERVERS.stream(f"list {name}", it)["recording"] for it in "AB"]
        answers[f"export of {name}"] = piped(*folders)
    return answers | {
        "bill": bill(SERVERS),
        "leases": rewind(f"{url}/free")[0],
        "hls": hls_replay(f"{url}/free/hls/master.m3u8")[0],
        "hls with a ticket": hls_replay(f"{url}/paid/hls/master.m3u8?ticket={ticket}")[0],
        "hls with none": get(f"{url}/paid/hls/master.m3u8")[0],
    }


def record_origins(frames):
    ORIGINS.start("A"), ORIGINS.start("B")
    time.sleep(3)
    feed = Feed(frames, ORIGINS.inputs())
    BOX.watch("origin-viewer", Path(ORIGINS.data("A"), "link").read_text().strip(), output=os.devnull)
    feed.until(12)
    ORIGINS.kill("A")
    feed.until(38)
    return ask_origins()


def record_servers():
    SERVERS.start("A"), SERVERS.start("B")
    time.sleep(4)
    free, paid = SERVERS.stream("add free --title Derby"), SERVERS.stream("add paid --tickets --competition cup")
    SERVERS.stream("add later")
    ticket = SERVERS.stream("ticket --competition cup --valid 20000days")["ticket"]
    encoders = [SERVERS.publish(it) for it in (free, paid)]
    BOX.watch("serve-viewer", free["link"], output=os.devnull)
    time.sleep(12)
    SERVERS.kill("A")
    [it.wait() for it in encoders]
    SERVERS.stream("end free", "B"), SERVERS.stream("end paid", "B")
    SERVERS.start("A")
    time.sleep(15)
    return ticket, ask_servers(ticket)


if os.environ.get("WRITE"):
    pictures = clip(24, kbit=40)
    origins, (ticket, servers) = together(lambda: record_origins(pictures), record_servers)
    BOX.stop_all()
    Path(path("answers.json")).write_text(json.dumps([origins, ticket, servers]))
    sh(f"tar -cJf {ARCHIVE} answers.json origin.key originA originB serveA serveB")
else:
    sh(f"tar --no-same-owner -xf {ARCHIVE}")
    origins, ticket, servers = json.loads(Path(path("answers.json")).read_text())
    lost = [f"verify {it}" for it in ("originA", "originB") if BOX.run("verify", it).returncode]
    start(ORIGINS), start(SERVERS)
    lost += differences(origins, ask_origins) + differences(servers, lambda: ask_servers(ticket))
    verdict(lost, f"{len(lost)} of {len(origins) + len(servers)} answers differ {lost or ''}")
