"""One match is watched while four others misbehave: garbage, 100 times the bitrate, a stopped ffmpeg and a flood.

Its viewers must skip nothing. The bad ones must still end, and one that has gone idle must wake again.
"""

import json
import os
import signal
import socket
import time
from pathlib import Path

from rig import BINARY, Viewer, failed, get, metrics, path, run, said, sh, spawn, stop, verdict, wait_for

DASHBOARD, FLOOD_S, FLOOD_PER_S = "127.0.0.1:7390", 20, 20_000


def stream(*words):
    return json.loads(run("stream", *words, "--data", "data", "--json").stdout)


def publish(match, options="-re -stream_loop -1 -i clip.ts -c copy -f mpegts"):
    return spawn(match["name"], ["ffmpeg", "-v", "error", *options.split(), match["publish"]["main"]])


def configure(cap):
    Path(path("serve.toml")).write_text(
        f'[serve]\ndata = "data"\nlisten = "11.1.0.1:7350"\nhls = true\ncap = "{cap}"\n'
    )


def is_running(name):
    return f'viewers{{stream="{name}"}}' in metrics(DASHBOARD)


configure("30Mbit")
server = spawn("serve", [BINARY, "serve", "--config", "serve.toml", "--input", "srt://11.1.0.1:9000"])
sh(
    "ffmpeg -v error -f lavfi -i testsrc2=size=160x90:rate=25,noise=alls=30:allf=t -f lavfi -i sine"
    " -t 120 -g 25 -c:v libx264 -preset ultrafast -b:v 500k -maxrate 500k -bufsize 500k -c:a aac clip.ts"
    " && head -c 5000000 /dev/urandom > garbage"
)
good, garbage, huge, flooded, idle = (stream("add", it) for it in ["good", "garbage", "huge", "flooded", "idle"])
stuck = stream("add", "stuck", "--ladder", "90p:300kbit")
encoders = [publish(it) for it in [idle, good, flooded, stuck]]
viewers = [Viewer(f"viewer-{it}", good["link"], "--peers", it) for it in ["share", "take", "none"]]
if not wait_for(lambda: all(len(it.plays()) > 20 for it in viewers) and stream("list", "stuck")["state"] == "live", 60):
    failed("the matches did not start: " + said("serve"))
stop(encoders[0])

began = time.time()
for children in Path(f"/proc/{server.pid}/task").glob("*/children"):
    for ffmpeg in children.read_text().split():
        os.kill(int(ffmpeg), signal.SIGSTOP)
publish(garbage, "-f data -i garbage -map 0 -c copy -f data")
publish(huge, "-readrate 100 -stream_loop 16 -i clip.ts -c copy -f mpegts")
greedy = [Viewer(f"greedy-{nth}", huge["link"]) for nth in range(3)]
tagged = b"\x0d" + bytes.fromhex(flooded["audiences"]["stream"][:8])
with socket.socket(type=socket.SOCK_DGRAM) as flood:
    flood.bind(("11.66.0.1", 0))
    for nth in range(FLOOD_S * FLOOD_PER_S):
        flood.sendto(tagged + [b"\4", b"\6", b"\x09"][nth % 3] + os.urandom(68), ("11.1.0.1", 7350))
        if nth % 200 == 0:
            time.sleep(max(0, began + nth / FLOOD_PER_S - time.time()))

for name in ["garbage", "huge", "flooded", "stuck"]:
    stream("end", name)
faults = [
    f"{name} still runs"
    for name in ["garbage", "huge", "flooded", "stuck", "idle"]
    if not wait_for(lambda name=name: not is_running(name), 90)
]
configure("20Mbit")
faults += [] if wait_for(lambda: "The cap is now 20.0" in said("serve"), 20) else ["the cap did not change"]
publish(idle)
late = Viewer("late", idle["link"])
faults += [] if wait_for(lambda: len(late.plays()) > 10, 30) else ["the idle match did not wake"]
playlist = f"/{good['id'].split('.')[0]}/hls/stream.m3u8"
faults += [] if get("11.1.0.1:7350", playlist)[0] == 200 else ["there is no HLS"]
skips = sum(event["event"] != "played" for it in viewers for event in it.events() if event["unix_ms"] > began * 1000)
wait = max(it.longest_wait(began) for it in viewers)
if skips or wait > 3:
    print(said("serve"), *(said(it.name) for it in viewers), sep="\n")
    print(began, {it.name: [event for event in it.events() if event["event"] != "played"] for it in viewers})
verdict(
    faults or skips or wait > 3, f"its viewers skipped {skips} and waited up to {wait} s; {faults or 'all else held'}"
)
