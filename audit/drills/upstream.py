"""An HLS upstream whose playlist has been tampered with."""

import http.server
import subprocess
import sys
import time

from actors import in_background
from attacks import require, understood

from . import drill
from .site import Origin, within

PRIVATE_PORT, SECRET, ADVERTISEMENT = 8081, b"A SECRET OF THE MACHINE", b"AN ADVERTISEMENT"
PRIVATE = f"http://127.0.0.1:{PRIVATE_PORT}/secret"
# The origin cuts a segment into pieces, so a single copy would not be found whole.
COPIES = 200


def serve_playlist(addresses):
    """A live playlist with a segment every half second, whose addresses are `addresses` in turn."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if self.path.startswith("/redirect"):
                self.send_response(302)
                self.send_header("Location", PRIVATE)
                return self.end_headers()
            first = int(time.time() * 2)
            entries = [f"#EXTINF:0.5,\n{addresses[it % len(addresses)]}?{it}\n" for it in range(first, first + 6)]
            playlist = f"#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:{first}\n{''.join(entries)}"
            self.send_response(200)
            self.end_headers()
            self.wfile.write(playlist.encode() if self.path.endswith(".m3u8") else ADVERTISEMENT * COPIES)

        def log_message(self, *_):
            pass

    in_background(http.server.ThreadingHTTPServer(("0.0.0.0", 80), Handler).serve_forever)


@drill
def playlist_names_a_private_server(site):
    "A playlist names a server on the origin's own machine: by address, by name and by redirection. It also names an advertiser's."
    studio, other = site.host(), site.host()
    (site.folder / "hosts").write_text("127.0.0.1 inside.example\n")
    (site.folder / "secret").write_bytes(SECRET * COPIES)
    site.start(studio, sys.executable, "-m", "http.server", "--bind", "127.0.0.1", "--directory", site.folder, PRIVATE_PORT)
    fetch = [*studio.enter, sys.executable, "-c", f"import urllib.request as it; it.urlopen({PRIVATE!r})"]
    understood(within(10, lambda: subprocess.run(fetch, capture_output=True).returncode == 0) is not None, "there is no private server")

    # Each host's gateway is an address of the drill's own.
    serve_playlist([PRIVATE, PRIVATE.replace("127.0.0.1", "inside.example"), "/redirect", f"http://{other.gateway}/advertisement"])
    data = site.path("origin")
    Origin(studio, data, site.program, "origin", "--data", data, "--cap", "10Mbit", "--input", f"http://{studio.gateway}/live.m3u8", "--public-input")
    time.sleep(10)
    recorded = b"".join(it.read_bytes() for it in data.glob("log/*"))
    require(SECRET not in recorded, "the origin broadcast what it found on its own machine")
    understood(ADVERTISEMENT in recorded, "it did not follow the playlist to another public server")
    return "it broadcast the advertiser's segments, and nothing from its own machine"


@drill
def playlist_names_the_origins_public_address(site):
    "A playlist names servers that a firewall hides, at the origin's own public address and at its router's. It also names an advertiser's."
    studio, cdn, advertiser = site.host(), site.host(), site.host()
    (site.folder / "secret").write_bytes(SECRET * COPIES)
    server = [sys.executable, "-m", "http.server", "--directory", str(site.folder), str(PRIVATE_PORT)]
    site.start(studio, *server)
    subprocess.Popen([*server, "--bind", studio.gateway], stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    hidden = [PRIVATE.replace("127.0.0.1", it) for it in (studio.address, studio.gateway)]
    fetch = [*studio.enter, sys.executable, "-c", f"import urllib.request as it; [it.urlopen(url) for url in {hidden}]"]
    understood(within(10, lambda: subprocess.run(fetch, capture_output=True).returncode == 0) is not None, "there are no hidden servers")

    serve_playlist([*hidden, f"http://{advertiser.gateway}/advertisement"])
    data = site.path("origin")
    Origin(studio, data, site.program, "origin", "--data", data, "--cap", "10Mbit", "--input", f"http://{cdn.gateway}/live.m3u8", "--public-input")
    time.sleep(10)
    recorded = b"".join(it.read_bytes() for it in data.glob("log/*"))
    require(SECRET not in recorded, "the origin broadcast what it found on its own machine or network")
    understood(ADVERTISEMENT in recorded, "it did not follow the playlist to another public server")
    return "it broadcast the advertiser's segments, and nothing from its own machine or network"
