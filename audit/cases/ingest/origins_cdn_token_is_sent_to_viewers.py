"""An origin that follows HLS puts its own CDN token in segments' names, which every viewer gets (hls.md, P146).

The manual says to give the origin a token that never expires, in a query or in the path before the playlist's folder.
The query leaks once a playlist lists one path twice, as for a slate. The path leaks if segments are in a folder beside
the playlist's. The controls have no slate, and the segments in the playlist's folder.
"""

import http.server
import time
from pathlib import Path

from _camera import PORTS, Show, background, begin, clip, sandbox, together

box = begin()
TOKEN, SEGMENT, BEGAN = "the-origins-own-token", Path(clip(box, "segment.ts", 1)).read_bytes(), time.time()


def run(name, playlist, address_of):
    class Site(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            first = int(time.time() - BEGAN)
            text = f"#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:{first}\n"
            for it in map(address_of, range(first, first + 5)):
                text += "#EXT-X-DISCONTINUITY\n" * ("slate" in it) + f"#EXTINF:1,\n{it}\n"
            self.send_response(200 if TOKEN in self.path else 403)
            self.end_headers()
            self.wfile.write(text.encode() if ".m3u8" in self.path else SEGMENT)

        def log_message(self, *_):
            pass

    port = next(PORTS)
    background(http.server.ThreadingHTTPServer(("127.0.0.1", port), Site).serve_forever)
    show = Show(box, name, f"http://127.0.0.1:{port}{playlist}", "--require-tickets")
    show.until(16)
    # The log has all that any viewer can be sent.
    got = b"".join(it.read_bytes() for it in sorted(Path(box.path(name), "log").glob("*.seg")))
    if len(got) < 5 * len(SEGMENT):
        sandbox.failed(f"{name}: too little was sent")
    at = got.find(TOKEN.encode())
    print(f"{name}: {got[got.rfind(b'http', 0, at) : at + len(TOKEN)] if at >= 0 else 'no token'}")
    return at >= 0


def with_slate(number):
    return f"{'slate' if number in (10, 11) else number}.ts?token={TOKEN}"


leaks = together(
    (run, "query", f"/live/index.m3u8?token={TOKEN}", lambda it: f"{it}.ts?token={TOKEN}"),
    (run, "path", f"/{TOKEN}/live/index.m3u8", lambda it: f"{it}.ts"),
    (run, "query-and-slate", f"/live/index.m3u8?token={TOKEN}", with_slate),
    (run, "path-and-other-folder", f"/{TOKEN}/live/index.m3u8", lambda it: f"../media/{it}.ts"),
)
if any(leaks[:2]):
    sandbox.failed("a control leaked the token")
sandbox.verdict(any(leaks), f"a viewer read the origin's token in {sum(leaks)} of 2 cases")
