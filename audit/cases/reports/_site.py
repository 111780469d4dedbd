"""A site's own live HLS on loopback, the proxy of `watch --playlist`, and players. It stands on the ingest camera."""

import http.server
import json
import os
import re
import socket
import subprocess as sp
import sys
import time

sys.path.insert(1, os.path.join(os.getcwd(), "audit", "cases", "ingest"))
from _camera import *  # noqa: E402,F403
from _camera import PORTS, Show, background, ffmpeg, sandbox  # noqa: E402

PAGE = "http://127.0.0.1:19999"


class Package:
    """A clip as ffmpeg cuts it. Each of `entries` is a segment's tags and then its address."""

    def __init__(self, box, name, file, options="", seconds=2):
        os.mkdir(folder := box.path(name))
        ffmpeg(f"-i {file} -c copy -f hls -hls_time {seconds} -hls_list_size 0 {options} {folder}/s.m3u8")
        self.files = {it: open(f"{folder}/{it}", "rb").read() for it in os.listdir(folder)}
        lines, self.seconds, self.entries, tags = self.files.pop("s.m3u8").decode().splitlines(), seconds, [], []
        self.head = [it for it in lines if it.startswith(("#EXT-X-MAP", "#EXT-X-KEY"))][:1]
        for line in lines:
            if line.startswith(("#EXTINF", "#EXT-X-BYTERANGE")):
                tags.append(line)
            elif line[0] != "#":
                self.entries.append([*tags, line])
                tags = []


class Site:
    """Serves a package as if it were live. `hook(request, name)` may answer in its place, by returning True."""

    def __init__(self, package, address=lambda uri: uri, hook=lambda *_: False, host="127.0.0.1", ahead=3, idle=None):
        self.package, self.address, self.ahead, self.began, self.asked, site = (
            package,
            address,
            ahead,
            time.time(),
            [],
            self,
        )

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, timeout, served = "HTTP/1.1", idle, 0

            def reply(self, status, body=b"", **headers):
                self.send_response(status)
                common = {"Content-Length": len(body), "Access-Control-Allow-Origin": "*"}
                for name, value in {**common, **headers}.items():
                    self.send_header(name.replace("_", "-"), value)
                self.end_headers()
                self.wfile.write(body)
                return True

            def do_OPTIONS(self):
                self.reply(204, Access_Control_Allow_Headers="*")

            def do_GET(self):
                name, self.served = self.path.split("?")[0].rsplit("/", 1)[1], self.served + 1
                site.asked.append((time.time(), name, self.headers["Range"]))
                if hook(self, name):
                    return
                if (body := site.body(name)) is None:
                    return self.reply(404)
                kind = "application/vnd.apple.mpegurl" if name.endswith("m3u8") else "application/octet-stream"
                if not (wanted := re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers["Range"] or "")):
                    return self.reply(200, body, Content_Type=kind)
                first, end = int(wanted[1]), min(int(wanted[2] or len(body)) + 1, len(body))
                self.reply(
                    206, body[first:end], Content_Type=kind, Content_Range=f"bytes {first}-{end - 1}/{len(body)}"
                )

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            address_family = socket.AF_INET6 if ":" in host else socket.AF_INET

            def server_bind(self):
                self.socket.bind(self.server_address)

            def handle_error(self, *_):
                pass

        self.port = next(PORTS)
        background(Server((host, self.port), Handler).serve_forever)
        self.url = f"http://127.0.0.1:{self.port}/live/master.m3u8"

    def count(self):
        return min(int((time.time() - self.began) / self.package.seconds) + self.ahead + 1, len(self.package.entries))

    def body(self, name):
        package = self.package
        if name == "master.m3u8":
            return b'#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=700000,CODECS="avc1.64000d,mp4a.40.2"\nvideo.m3u8\n'
        if name != "video.m3u8":
            return package.files.get(name)
        first = max(0, (count := self.count()) - 8)
        lines = ["#EXTM3U", "#EXT-X-VERSION:6", f"#EXT-X-TARGETDURATION:{package.seconds}"]
        lines += [f"#EXT-X-MEDIA-SEQUENCE:{first}", *package.head]
        for *tags, uri in package.entries[first:count]:
            lines += [*tags, self.address(uri)]
        return "\n".join(lines + ["#EXT-X-ENDLIST"] * (count == len(package.entries)) + [""]).encode()


def follower(box, name, url):
    return Show(box, name, url, "--public-input")


def proxy(box, name, link, url, *flags):
    """The address that a player is to open."""
    argv = [box.program, "watch", link, "--no-port-mapping", "--http", f"127.0.0.1:{next(PORTS)}", "--playlist", url]
    box.spawn(name, [*argv, "--allow-origin", PAGE, *flags])
    found = sandbox.wait_for(lambda: re.search(r"Open (\S+) in", box.said(name)), 15)
    return found[1] if found else sandbox.failed(f"the proxy did not start: {box.said(name)}")


def record(box, name, url, program="ffmpeg"):
    """ffmpeg copies what it plays, in real time. Returns its process and its file."""
    file = box.path(name + ".ts")
    words = f"{program} -nostdin -v warning -re -i {url} -map 0:v:0 -c copy -flush_packets 1 -f mpegts {file}"
    return box.spawn(name, words.split()), file


def browse(seconds, *wanted):
    """Plays each PLAYER=URL in Chromium, and returns how each went."""
    script = os.path.join(os.path.dirname(os.path.abspath(__file__)), "_browse.mjs")
    done = sp.run(["node", script, str(seconds), *wanted], capture_output=True, text=True, timeout=seconds + 90)
    return json.loads(done.stdout) if done.returncode == 0 else sandbox.failed(done.stderr)


def caption(show, pipe, seconds):
    """Writes a cue to the pipe in each of these seconds of the show, if anything reads it. Its text is that second."""
    for second in seconds:
        show.until(second)
        try:
            writer = os.open(pipe, os.O_WRONLY | os.O_NONBLOCK)
        except OSError:
            continue
        os.write(writer, f"00:00.000 --> 00:00.900\n{second}\n\n".encode())
        os.close(writer)
