"""A site's own live HLS on loopback, an origin that follows it, and the proxy of `swarmcast watch --playlist`."""

import http.server
import os
import re
import threading
import time
import urllib.error
import urllib.request
from urllib.parse import urljoin

from _rig import PORTS, Show, ffmpeg, sandbox


class Package:
    """A clip as ffmpeg's packager cuts it. `entries` has each segment's lines, the last of which is its address."""

    def __init__(self, box, name, file, options="", seconds=2):
        folder = box.path(name)
        os.mkdir(folder)
        if "aes" in options.split():
            open(f"{folder}/k.key", "wb").write(bytes(range(16)))
            open(f"{folder}/info", "w").write(f"k.key\n{folder}/k.key\n")
            options = options.replace("aes", f"-hls_key_info_file {folder}/info")
        ffmpeg(f"-i {file} -c copy -f hls -hls_time {seconds} -hls_list_size 0 {options} {folder}/s.m3u8")
        self.files = {it: open(f"{folder}/{it}", "rb").read() for it in os.listdir(folder)}
        lines = self.files.pop("s.m3u8").decode().splitlines()
        self.seconds, self.entries, held = seconds, [], []
        self.head = [it for it in lines if it.startswith(("#EXT-X-MAP", "#EXT-X-KEY"))][:1]
        for line in lines:
            if line.startswith(("#EXTINF", "#EXT-X-BYTERANGE")):
                held.append(line)
            elif not line.startswith("#"):
                self.entries, held = [*self.entries, [*held, line]], []


class Cdn:
    """Lists segment N from (N - `ahead`) segments' time after its start. `alter(name, bytes)` may change an answer."""

    def __init__(self, package, alter=lambda name, body: body, ahead=3, window=8):
        self.package, self.alter, self.ahead, self.window, self.began, self.asked = (
            package,
            alter,
            ahead,
            window,
            time.time(),
            [],
        )
        cdn = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self):
                name = self.path.split("?")[0].rsplit("/", 1)[1]
                cdn.asked.append((time.time(), name, self.headers["Range"], self.headers["User-Agent"]))
                body = cdn.answer(name)
                status, headers = 404 if body is None else 200, {}
                if body and (wanted := re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers["Range"] or "")):
                    first, end = int(wanted[1]), min(int(wanted[2] or len(body)) + 1, len(body))
                    status, headers = 206, {"Content-Range": f"bytes {first}-{end - 1}/{len(body)}"}
                    status, body = (status, body[first:end]) if first < end else (416, b"")
                self.send_response(status)
                kind = "application/vnd.apple.mpegurl" if name.endswith("m3u8") else "application/octet-stream"
                for it in {"Content-Length": len(body or b""), "Content-Type": kind, **headers}.items():
                    self.send_header(*it)
                self.end_headers()
                self.wfile.write(body or b"")

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", next(PORTS)), Handler)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{server.server_port}/live/master.m3u8"

    def listed_at(self, number):
        return self.began + (number - self.ahead) * self.package.seconds

    def answer(self, name):
        package = self.package
        if name == "master.m3u8":
            return b"#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=6000000\nvideo.m3u8\n"
        if name != "video.m3u8":
            return self.alter(name, package.files.get(name))
        count = min(int((time.time() - self.began) / package.seconds) + self.ahead + 1, len(package.entries))
        first = max(0, count - self.window)
        lines = ["#EXTM3U", "#EXT-X-VERSION:6", f"#EXT-X-TARGETDURATION:{package.seconds}"]
        lines += [f"#EXT-X-MEDIA-SEQUENCE:{first}", *package.head, *sum(package.entries[first:count], [])]
        return "\n".join(lines + ["#EXT-X-ENDLIST"] * (count == len(package.entries)) + [""]).encode()


def follower(box, name, cdn):
    return Show(box, name, cdn.url, "--public-input")


def proxy(box, name, link, url, *flags):
    """The address that a player is to open."""
    argv = [box.program, "watch", link, "--no-port-mapping", "--http", f"127.0.0.1:{next(PORTS)}", "--playlist", url]
    process = box.spawn(name, [*argv, *flags])
    found = sandbox.wait_for(lambda: re.search(r"Open (\S+) in", box.said(name)), 10)
    return (found[1], process) if found else sandbox.failed(f"the proxy did not start: {box.said(name)}")


def get(url, timeout=20):
    with urllib.request.urlopen(url, timeout=timeout) as answer:
        return answer.read()


def addresses(url):
    """Those that a playlist lists, by their media sequence numbers."""
    with urllib.request.urlopen(url, timeout=20) as answer:
        text, url = answer.read().decode(), answer.url
    first = int((re.search(r"MEDIA-SEQUENCE:(\d+)", text) or [0, 0])[1])
    return dict(enumerate((urljoin(url, it) for it in text.splitlines() if it[0] != "#"), first))
