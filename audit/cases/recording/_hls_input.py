"""A site with live HLS, and origins that follow it."""

import contextlib
import glob
import http.server
import os
import threading
import time

from _recording import BOX, PORTS, Clock, export, ffmpeg, path, wait_for


def segments(film, seconds, kind="mpegts"):
    """Cuts a film up. Returns each segment's lines of a playlist."""
    stem, suffix = film.split(".")[0], "ts" if kind == "mpegts" else "m4s"
    ffmpeg(
        f"-i {film} -c copy {'-bsf:a aac_adtstoasc' * (kind == 'fmp4')} -f hls -hls_time {seconds} -hls_list_size 0"
        f" -hls_segment_type {kind} -hls_fmp4_init_filename {stem}.init"
        f" -hls_segment_filename {stem}-%d.{suffix} {stem}.m3u8"
    )
    head = f'#EXT-X-MAP:URI="{stem}.init"\n' * (kind == "fmp4")
    count = len(glob.glob(path(f"{stem}-*.{suffix}")))
    return [f"{head}#EXTINF:{seconds},\n{stem}-{nth}.{suffix}\n" for nth in range(count)]


class Site:
    """Lists one more of `entries` every so many `seconds`. It answers 503 to any path that `refuses` holds for.
    A `playlist` takes the place of the entries: it gives the text for a path, so many seconds in."""

    def __init__(self, entries, seconds, refuses=lambda _: False, playlist=None):
        self.clock, self.port = Clock(), next(PORTS)
        began = self.clock.began

        class Handler(http.server.BaseHTTPRequestHandler):
            def log_message(self, *_):
                pass

            def handle(self):
                # An origin may be killed in the middle of a request.
                with contextlib.suppress(ConnectionError):
                    super().handle()

            def do_GET(self):
                if refuses(self.path):
                    return self.send_error(503)
                text = f"#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:{seconds}\n"
                text += "".join(entries[: int((time.time() - began) / seconds) + 1])
                text = playlist(self.path, time.time() - began) if playlist else text
                body = text.encode() if self.path.endswith("m3u8") else open(path(self.path[1:]), "rb").read()
                self.send_response(200), self.send_header("Content-Length", len(body)), self.end_headers()
                return self.wfile.write(body)

        server = http.server.ThreadingHTTPServer(("127.0.0.1", self.port), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def origin(self, name, *flags, port=None):
        port = port or next(PORTS)
        argv = f"origin --data {name} --input http://127.0.0.1:{self.port}/live.m3u8 --public-input --cap 100Mbit"
        argv += f" --listen 127.0.0.1:{port} --dashboard 127.0.0.1:{port + 5}"
        process = BOX.spawn(name, [BOX.program, *argv.split(), *flags])
        wait_for(lambda: glob.glob(path(f"{name}/link")), 30)
        return process

    def stop_at(self, seconds, origin):
        self.clock.until(seconds), origin.terminate(), origin.wait()


def together(work, *cases):
    for thread in [Clock().at(0, lambda case=case: work(*case)) for case in cases]:
        thread.join()


def export_log(output, tag):
    """What viewers were sent. `--rendition` would read the saved input, so this leaves that out of sight."""
    os.makedirs(view := path(f"{output}.folder"))
    for name in ("link", "log", "log.ends"):
        os.symlink(path(f"{tag}/{name}"), f"{view}/{name}")
    return export(output, view, "--rendition", "0")


def exported(tag, *folders):
    """The files of their export, in order."""
    print(tag, *export(f"{tag}.mp4", *folders or [tag]))
    return glob.glob(path(f"{tag}.mp4")) + sorted(glob.glob(path(f"{tag}-*.mp4")))
