"""Shared by the scripts beside it. Importing it seals the network, as audit/cases/operations/rig.py does.

Every address in 11.0.0.0/8 is local. Each match is one plain colour, so a segment shows which match it is of.
"""

import gzip
import http.client
import json
import os
import signal
import subprocess as sp
import sys
import time
from pathlib import Path
from urllib.parse import urljoin

sys.path.insert(1, os.path.abspath("audit/cases/operations"))
sys.path.append(os.path.abspath("audit/promises/check_promises"))
from rig import BINARY, BOX, PROCESSES, failed, path, run, said, sh, spawn, stop, verdict, wait_for  # noqa: F401
from sealed_ticket import proof

ORIGIN, STANDBY, EDGE, TOKEN = "11.1.0.1:7350", "11.1.0.2:7350", "11.2.0.1:8080", "0123456789abcdef" * 2
WITH_EDGE = f"--hls --edge http://{EDGE} --edge-budget 200Mbit"
os.environ["RUNTIME_DIRECTORY"] = BOX.folder


def clip(colour, seconds=200):
    name = f"{colour}-{seconds}.ts"
    if not os.path.exists(path(name)):
        sh(
            f"ffmpeg -v error -f lavfi -i color={colour}:size=96x54:rate=25,noise=alls=20:allf=t -f lavfi -i"
            f" sine=r=16000"
            f" -t {seconds} -g 50 -sc_threshold 0 -c:v libx264 -preset ultrafast -b:v 200k -maxrate 200k -bufsize 200k"
            f" -c:a aac -b:a 24k {name}"
        )
    return name


def encoder(colour, *urls, seconds=200):
    outputs = "|".join(f"[f=mpegts:onfail=ignore]{it}" for it in urls)
    return spawn(
        "encoder", ["ffmpeg", *f"-v error -re -i {clip(colour, seconds)} -map 0 -c copy -f tee".split(), outputs]
    )


def colour_of(segment):
    line = "ffmpeg -v error -i - -frames:v 1 -vf scale=1:1 -pix_fmt rgb24 -f rawvideo -"
    pixel = sp.run(line.split(), input=segment, capture_output=True, timeout=20).stdout
    return ["red", "green", "blue"][pixel.index(max(pixel))] if len(pixel) == 3 else None


def origin(name, colour, flags, seconds=200):
    """A lone origin on the data folder `name`, and the ffmpeg that feeds it."""
    source = clip(colour, seconds)
    process, _ = BOX.origin(name, "--listen", ORIGIN, "--cap", "100Mbit", *flags.split())
    feed = spawn("encoder", f"ffmpeg -v error -re -i {source} -c copy -f mpegts -".split(), stdout=process.stdin)
    process.stdin.close()
    return process, feed


def origins_ticket(name, *flags):
    return run("ticket", "--data", name, *flags).stdout.strip().split("ticket=")[1]


def serve(name, flags="", nth=1):
    before = said(name).count("Dashboard at")
    own = f"--listen 11.1.0.{nth}:7350 --input srt://11.1.0.{nth}:9000 --dashboard 127.0.0.1:739{nth}"
    process = spawn(name, [BINARY, *f"serve --data {name} {own} --cap 100Mbit --api-token {TOKEN} {flags}".split()])
    if not wait_for(lambda: said(name).count("Dashboard at") > before, 20):
        failed(said(name))
    return process


def ask(server, target, source=None, method="GET", headers=None, body=None, timeout=10):
    """The status, the headers and the body; or 0, nothing and the error."""
    connection = http.client.HTTPConnection(server, timeout=timeout, source_address=source and (source, 0))
    try:
        connection.request(method, target, body, headers or {})
        reply = connection.getresponse()
        return reply.status, reply.headers, reply.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, {}, repr(error).encode()
    finally:
        connection.close()


def api(method, target, body=None, server=ORIGIN):
    for _ in range(40):
        text = None if body is None else json.dumps(body)
        status, _, answer = ask(server, "/api/" + target, None, method, {"Authorization": "Bearer " + TOKEN}, text)
        if status not in (0, 503):
            break
        time.sleep(0.5)
    if status not in (200, 201):
        failed(f"{method} {target}: {status} {answer}")
    return json.loads(answer)


def nginx(site):
    """With the file `site`, unchanged."""
    if not os.path.exists(path("lib")):
        sh("mkdir lib logs && mount --bind lib /var/lib/nginx && mount --bind logs /var/log/nginx")
    sh(f"cp {site} site.conf")
    config = f"daemon off; user root; pid {path('nginx.pid')}; events {{}} http {{ include {path('site.conf')}; }}"
    Path(path("nginx.conf")).write_text(config)
    process = spawn("nginx", ["/usr/sbin/nginx", "-c", path("nginx.conf"), "-e", "stderr"])
    time.sleep(1)
    if process.poll() is not None:
        failed(said("nginx"))
    return process


def reload_nginx(process, site):
    sh(f"cp {site} site.conf")
    process.send_signal(signal.SIGHUP)


def listed(base, playlist):
    return [urljoin(base, it) for it in playlist.decode().splitlines() if it and not it.startswith("#")]


class Player:
    """An HLS player at one address, which takes a step only when it is told to."""

    def __init__(self, address, server=EDGE, headers=None):
        self.address, self.server, self.headers = address, server, headers
        self.playlist, self.answer, self.segments = None, None, {}

    def get(self, target):
        status, headers, body = ask(self.server, target, self.address, headers=self.headers)
        if status == 302:
            return self.get(urljoin(target, headers["Location"]))
        words = "" if status == 200 or body.startswith(b"<") else body.decode().split(":")[0].strip()
        self.answer = f"{status} {words}".strip()
        body = gzip.decompress(body) if headers.get("Content-Encoding") == "gzip" else body
        return (target, body) if status == 200 else None

    def join(self, match="", ticket=None):
        master = self.get(f"{match and '/' + match}/hls/master.m3u8" + (f"?ticket={ticket}" if ticket else ""))
        self.playlist = master and listed(*master)[0]
        return bool(master)

    def step(self, newest=3):
        """Fetches the playlist, and those of its `newest` segments that it lacks. Returns those."""
        playlist = self.playlist and self.get(self.playlist)
        answer, new = self.answer, []
        for name in listed(*playlist)[-newest:] if playlist else []:
            if name not in self.segments and (segment := self.get(name)):
                self.segments[name] = segment[1]
                new.append(segment[1])
        self.answer = answer
        return new

    def sees(self, match="", ticket=None):
        """The colour that it gets, or else its refusal."""
        self.segments = {}
        new = self.join(match, ticket) and self.step(1)
        return colour_of(new[-1]) if new else self.answer


def until(condition, seconds, pause=0.5):
    end = time.time() + seconds
    while not (holds := condition()) and time.time() < end:
        time.sleep(pause)
    return holds


def lease(server, link, ticket, source, query="at=0&rendition=0"):
    """The status and the body of an answer to a request for old video."""
    name = link.split("name=")[1].split("&")[0] if "name=" in link else ""
    key = bytes.fromhex(link.removeprefix("swarmcast://")[:64])
    sealed = f"&proof={proof(ticket, key, query)}" if ticket else ""
    status, _, body = ask(server, f"{name and '/' + name}/rewind/lease?{query}{sealed}", source)
    return status, json.loads(body) if body.startswith(b"{") else body
