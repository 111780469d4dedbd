"""An origin follows HLS whose playlist stands still for a while, and is restarted meanwhile. The export of its one
folder has the last segment twice (P10, P70). Control: no restart."""

import contextlib
import http.server
import threading
import time

from _recording import BOX, PORTS, Clock, Film, export, failed, ffmpeg, footage, path, repeats, runs, verdict

film = Film(footage("one.ts", 24))
ffmpeg("-i one.ts -c copy -f hls -hls_time 2 -hls_list_size 0 -hls_segment_filename %d.ts all.m3u8")


class Site(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def handle(self):
        # An origin may be stopped in the middle of a request.
        with contextlib.suppress(ConnectionError):
            super().handle()

    def do_GET(self):
        now = time.time() - clock.began
        end = min(12, int((min(now, 10.5) if now < 16 else now - 4) / 2) + 1)
        text = f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{max(0, end - 6)}\n"
        text += "".join(f"#EXTINF:2.0,\n{nth}.ts\n" for nth in range(max(0, end - 6), end))
        body = text.encode() if self.path.endswith("m3u8") else open(path(self.path[1:]), "rb").read()
        self.send_response(200), self.send_header("Content-Length", len(body)), self.end_headers()
        self.wfile.write(body)


def follow(tag, restart):
    port = next(PORTS)
    flags = f"--listen 127.0.0.1:{port} --dashboard 127.0.0.1:{port + 5} --cap 100Mbit --public-input"
    argv = [BOX.program, "origin", "--data", tag, "--input", "http://127.0.0.1:8000/live.m3u8", *flags.split()]
    for until in (restart, 30) if restart else (30,):
        origin = BOX.spawn(tag, argv)
        clock.until(until), origin.terminate(), origin.wait()


clock, restarts = Clock(), {"control": None, "at11": 11.7, "at12": 12.5, "at13": 13.5, "at15": 15}
threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 8000), Site).serve_forever, daemon=True).start()
[it.join() for it in [clock.at(0, lambda case=case: follow(*case)) for case in restarts.items()]]
repeated = {}
for tag in restarts:
    status, _ = export(f"{tag}.mp4", tag)
    got = film.pictures(f"{tag}.mp4")
    repeated[tag] = repeats(got)
    print(f"{tag}: status {status}, pictures {runs(got)}")
    if tag == "control" and got != list(range(600)):
        failed("the control is not whole")
verdict(any(repeated.values()), f"pictures that are exported twice: {repeated}")
