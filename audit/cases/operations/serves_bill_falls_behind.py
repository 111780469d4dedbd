#!/usr/bin/env python3
"""Under `swarmcast serve`, a crash sets a stream's bill back, and a replay's players never reach `swarmcast report`.

python3 serves_bill_falls_behind.py target/release/swarmcast
"""

import json
import time
from pathlib import Path
from urllib.parse import urljoin
from urllib.request import Request, urlopen

from rig import BINARY, failed, path, run, said, sh, spawn, stop, verdict, wait_for

FLAGS = (
    "--data data --listen 11.1.0.1:7350 --input srt://11.1.0.1:9000 --cap 100Mbit"
    " --hls --rewind 1h --edge http://11.2.0.1:8080 --edge-budget 100Mbit"
)


def serve():
    starts = said("server").count("Dashboard at")
    server = spawn("server", [BINARY, "serve", *FLAGS.split()])
    if not wait_for(lambda: said("server").count("Dashboard at") > starts, 20):
        failed(said("server"))
    return server


def publish():
    return spawn("encoder", ["ffmpeg", *"-v error -re -i clip.ts -c copy -f mpegts".split(), derby["publish"]["main"]])


def billed(figure):
    time.sleep(0.2)
    return json.loads(run("report", "data", "--json").stdout)[figure]


def fetch_as_the_edge(url):
    headers = {"Swarmcast-Edge-Key": Path(path("data/edge-key")).read_text().strip(), "X-Forwarded-For": "11.3.0.1"}
    with urlopen(Request(url, headers=headers), timeout=10) as reply:
        lines = reply.read().decode().splitlines() if ".m3u8" in url else []
        return [urljoin(reply.url, it) for it in lines if not it.startswith("#")]


sh("ffmpeg -v error -f lavfi -i testsrc2=size=160x90:rate=25 -t 60 -g 50 -c:v libx264 -preset ultrafast clip.ts")
server = serve()
derby = json.loads(run("stream", "add", "derby", "--data", "data", "--json").stdout)
encoder = publish()
viewer = spawn("viewer", [BINARY, "watch", derby["link"], "--no-port-mapping", "--output", "/dev/null"])
time.sleep(13)
stop(server, encoder, viewer)
before = billed("origin_bytes")
if not before:
    failed("nothing was sent before the crash")

serve()
encoder = publish()
least = min(billed("origin_bytes") for _ in range(50))
run("stream", "end", "derby", "--data", "data")
stop(encoder)
time.sleep(20)  # The stream's thread has ended by then.
segments = fetch_as_the_edge(fetch_as_the_edge("http://11.1.0.1:7350/derby/hls/master.m3u8")[0])
fetch_as_the_edge(segments[0])
replayed = wait_for(lambda: billed("edge_bytes"), 20)
verdict(
    least < before or not replayed,
    f"the bill had {before:.0f} bytes before the crash, and at least {least:.0f} after; a replay added {replayed:.0f}",
)
