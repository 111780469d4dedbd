"""`send` stops, or hangs up on its encoder, if it calls a `serve` that is starting, though its key is right (P6002).

`serve` listens before it knows its matches' keys, and calls them wrong until then. It has 40 matches here. It is away
as `send` starts, or for 33 s later on. The encoder must then be on air. In the control it is up all along.
"""

import json
import time

from _rig import PORTS, begin, clip, sandbox, together

MATCHES, TRIES = 40, 6
box = begin()
match = clip(box, "match.flv", 4, size="192x112")


def run(name, is_away_at_first, outage):
    inlet, port = next(PORTS), next(PORTS)
    words = f"serve --data {name} --listen 127.0.0.1:{next(PORTS)} --cap 40Mbit --input rtmp://127.0.0.1:{inlet}"

    def start():
        before = box.said(name).count("Ready.")
        process = box.spawn(name, [box.program, *words.split()])
        if not sandbox.wait_for(lambda: box.said(name).count("Ready.") > before, 30):
            sandbox.failed(f"{name} did not start: {box.said(name)}")
        return process

    server = start()
    added = [box.run("stream", "add", f"match-{it}", "--data", name, "--json") for it in range(MATCHES)]
    to = json.loads(added[-1].stdout)["publish"]["main"]
    if is_away_at_first:
        box.stop(server)
    send = box.spawn(name + "-send", [box.program, "send", "--input", f"rtmp://127.0.0.1:{port}", "--to", to])
    sandbox.wait_for(lambda: "Publish to" in box.said(name + "-send"), 15)
    publish = (
        f"ffmpeg -nostdin -v error -re -stream_loop 30 -i {match} -c copy -f flv rtmp://127.0.0.1:{port}/live/live"
    )
    encoder = box.spawn(name + "-encoder", publish.split())
    time.sleep(4)
    if outage:
        box.stop(server)
        time.sleep(outage)
    if outage or is_away_at_first:
        start()
    time.sleep(6)
    last = box.said(name + "-send").splitlines()[-1]
    print(f"{name}: send's exit status is {send.poll()}, the encoder's {encoder.poll()}, and send said: {last}")
    return send.poll() is None and encoder.poll() is None and last.startswith("Sending to")


control, *trials = together(
    (run, "control", False, 0),
    *((run, f"away-at-first-{it}", True, 0) for it in range(TRIES)),
    *((run, f"away-later-{it}", False, 33) for it in range(TRIES)),
)
if not control:
    sandbox.failed("the control's encoder is not on air")
sandbox.verdict(not all(trials), f"{trials.count(False)} of {len(trials)} encoders were lost")
