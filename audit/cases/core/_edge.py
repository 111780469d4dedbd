"""An origin, a stand-in for the edge, and one app on HTTP alone, all on loopback in namespaces of their own."""

import http.client
import http.server
import json
import os
import subprocess as sp
import sys
import tempfile
import threading
import time

from _cluster import seal
from _video import FPS, Video

ORIGIN, EDGE, DASHBOARD, PLAYER, SECOND_EDGE = range(25100, 25105)


def start_edge(port, treat, work):
    class Edge(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def log_message(self, *_):
            pass

        def do_GET(self):
            if (what := treat(self.path)) in ("hold", "close"):
                self.close_connection = True
                return time.sleep(5 * (what == "hold"))
            time.sleep(2.5 * (what == "late"))
            origin = http.client.HTTPConnection("127.0.0.1", ORIGIN)
            origin.request("GET", self.path, headers={"Swarmcast-Edge-Key": open(f"{work}/edge-key").read().strip()})
            body = (answer := origin.getresponse()).read()
            self.send_response(answer.status)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    edge = http.server.ThreadingHTTPServer(("127.0.0.1", port), Edge)
    edge.handle_error = lambda *_: None
    threading.Thread(target=edge.serve_forever, daemon=True).start()


def watch(seconds, treat, cap="50Mbit", has_second_edge=False):
    """`treat(now, path)` says what the edge does with a request: "pass", "late", "hold" or "close".

    A second edge passes everything. Returns the longest still, and the seconds skipped.
    """
    seal(seconds + 60)
    sp.run("ip link set lo up".split(), check=True)
    binary, folder, began = os.path.abspath(sys.argv[1]), tempfile.TemporaryDirectory(), time.time()
    work = folder.name
    start_edge(EDGE, lambda path: treat(time.time() - began, path), work)
    options = f"--listen 127.0.0.1:{ORIGIN} --dashboard 127.0.0.1:{DASHBOARD} --cap {cap} --bitrate 2Mbit"
    options += f" --edge http://127.0.0.1:{EDGE} --edge-budget 100Mbit"
    if has_second_edge:
        start_edge(SECOND_EDGE, lambda _: "pass", work)
        options += f" --second-edge http://127.0.0.1:{SECOND_EDGE}"
    command = [binary, "origin", "--data", work, *options.split()]
    origin = sp.Popen(command, stdin=sp.PIPE, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    video, viewer = Video(1, 0, 2000), None
    try:
        for frame in range(seconds * FPS):
            time.sleep(max(0, began + frame / FPS - time.time()))
            origin.stdin.write(video.next_frame())
            origin.stdin.flush()
            if frame == 3 * FPS:
                options = f"--peers none --no-port-mapping --http 127.0.0.1:{PLAYER} --events {work}/events"
                viewer = sp.Popen([binary, "watch", f"{work}/link", *options.split()], stderr=sp.DEVNULL)
    finally:
        for it in filter(None, (viewer, origin)):
            it.kill()
            it.wait()
    events = [json.loads(it) for it in open(f"{work}/events") if it.endswith("\n")]
    plays = [
        (it["unix_ms"] / 1000 - began, it["delay_ms"] / 1000, int(it["generation"].split("-")[2]))
        for it in events
        if it["event"] == "played"
    ]
    if not plays or plays[0][0] > 12:
        print("The app did not start")
        sys.exit(2)
    still = max(b[0] - a[0] for a, b in zip(plays, plays[1:] + [(seconds,)], strict=True))
    pairs = zip(plays, plays[1:], strict=False)
    skipped = sum(b[0] - b[1] - (a[0] - a[1]) for a, b in pairs if b[2] != a[2] + 1)
    print(f"It stood still for {still:.1f} s, and skipped {skipped:.1f} s")
    return still, skipped
