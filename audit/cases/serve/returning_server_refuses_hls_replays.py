"""A pair with --hls, --rewind and our nginx. The first server is down while the standby carries six matches, which
are then ended. The first server comes back, and starts to copy them. Each second a television tries each replay.

One that returns "leaves the past to the other until it has caught up". Control: the same tries at the standby.
"""

import collections
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _pair import encode, failed, pair, sh, stop, verdict

sys.path.insert(1, os.path.abspath("audit/cases/access"))
import _kit

EDGE, NAMES = "11.20.0.1:8080", [f"match{it}" for it in range(6)]
sh(
    "ffmpeg -v error -f lavfi -i color=gray:size=160x90:rate=25,noise=alls=90:allf=t -f lavfi -i sine -t 30 -g 25"
    " -c:v libx264 -preset ultrafast -b:v 1500k -maxrate 1500k -bufsize 1500k -c:a aac -b:a 32k match.mp4"
)
first, standby = pair("pair", 1, *f"--hls --rewind 3h --edge http://{EDGE} --edge-budget 5Gbit".split(), cap="20Mbit")
_kit.nginx(f"{first.data}/edge-nginx.conf")
matches = [first.add(it) for it in NAMES]
first.terminate()
encoders = [encode("encoder", it, ["standby"], file="match.mp4") for it in matches]
time.sleep(28)
for name in NAMES:
    standby.call("POST", f"streams/{name}/end")
stop(*encoders)
time.sleep(5)


def joins(server, name):
    player = _kit.Player(f"11.10{name[-1]}.0.1", server)
    return "plays" if player.join(name) and player.step(1) else player.answer


if set(answers := [joins(standby.address, it) for it in NAMES]) != {"plays"}:
    failed(f"the standby has no replay: {answers}")
first.start().ready()
began = time.time()


def tries(name):
    answers = []
    while time.time() - began < 90 and [it for _, it in answers[-3:]] != ["plays"] * 3:
        answers.append((time.time() - began, joins(EDGE, name)))
        time.sleep(1)
    refused = [at for at, it in answers if it != "plays"]
    print(
        f"{name}: {dict(collections.Counter(it for _, it in answers))}, last refused at"
        f" {max(refused, default=0):.0f} s\n",
        end="",
    )
    return refused


refused = sum(ThreadPoolExecutor(6).map(tries, NAMES), [])
verdict(
    refused,
    f"{len(refused)} televisions were refused a replay that the standby has, for up to {max(refused, default=0):.0f} s",
)
