"""On a server that is short of processor time, a flood and a huge input make the viewers of another match skip.

Control: as short of processor time, with no flood.
"""

import json
import os
import socket
import time

from rig import BINARY, Viewer, failed, run, said, sh, spawn, verdict, wait_for

from starving import starve

SECONDS, FLOOD_PER_S, SHARE_OF_TIME = 20, 20_000, 0.15

flags = "--data data --listen 11.1.0.1:7350 --cap 30Mbit --input srt://11.1.0.1:9000"
server = spawn("serve", [BINARY, "serve", *flags.split()])
sh(
    "ffmpeg -v error -f lavfi -i testsrc2=size=160x90:rate=25,noise=alls=30:allf=t -f lavfi -i sine"
    " -t 120 -g 25 -c:v libx264 -preset ultrafast -b:v 500k -maxrate 500k -bufsize 500k -c:a aac clip.ts"
)
good, bad, huge = (
    json.loads(run("stream", "add", it, "--data", "data", "--json").stdout) for it in ["good", "bad", "huge"]
)


def publish(match, pace="-re -stream_loop -1"):
    spawn(match["name"], [*f"ffmpeg -v error {pace} -i clip.ts -c copy -f mpegts".split(), match["publish"]["main"]])


publish(good)
publish(bad)
viewers = [Viewer(f"viewer-{it}", good["link"], "--peers", it) for it in ["share", "take", "none"]]
*in_swarm, without_peers = viewers
if not wait_for(lambda: all(len(it.plays()) > 20 for it in viewers), 60):
    failed("the match did not start: " + said("serve"))


def misbehave():
    publish(huge, "-readrate 100 -stream_loop 16")
    began, tagged = time.time(), b"\x0d" + bytes.fromhex(bad["audiences"]["stream"][:8])
    with socket.socket(type=socket.SOCK_DGRAM) as flood:
        flood.bind(("11.66.0.1", 0))
        for nth in range(SECONDS * FLOOD_PER_S):
            flood.sendto(tagged + [b"\4", b"\6", b"\x09"][nth % 3] + os.urandom(68), ("11.1.0.1", 7350))
            if nth % 200 == 0:
                time.sleep(max(0, began + nth / FLOOD_PER_S - time.time()))


def harm_while_starved(name, action):
    began, starving = time.time(), starve([server], SHARE_OF_TIME, SECONDS)
    action()
    starving.join()
    ended = time.time()
    if not wait_for(lambda: all(len(it.plays(ended + 8)) > 5 for it in in_swarm), 30):
        print(said("serve"), *(said(it.name) for it in viewers), sep="\n")
        failed(f"{name}, viewers did not play again")
    events = [event for it in viewers for event in it.events() if event["unix_ms"] > began * 1000]
    skips = sum(event["event"] != "played" for event in events)
    wait = max(it.longest_wait(began) for it in in_swarm)
    lone_wait = without_peers.longest_wait(began)
    print(f"{name}, viewers skipped {skips} times. The swarm waited up to {wait} s, and the other {lone_wait} s")
    return skips or max(wait, lone_wait) > 3


if harm_while_starved("alone", lambda: None):
    failed("the server had too little time even for the good match")
verdict(harm_while_starved("beside bad matches", misbehave), "a match is to be spared by its neighbours")
