"""What a web page can make a paying viewer's browser ask of the viewer's own port."""

import http.client

from . import attack, require, understood

ALLOWED = "https://club.example"


def get(path, size=188, **headers):
    connection = http.client.HTTPConnection("127.0.0.1", 7380, timeout=10)
    connection.request("GET", path, headers=headers)
    response = connection.getresponse()
    seen = response.status, response.getheader("Access-Control-Allow-Origin"), response.read(size)
    connection.close()
    return seen


@attack(on_viewer=True, viewer_flags=("--allow-origin", ALLOWED))
def local_http(target):
    "A page that has pointed its own name at loopback, and one that asks across origins."
    playlist = "/" + get("/stream.m3u8", None)[2].decode().split()[-1]
    segment = playlist.replace("stream.m3u8", get(playlist, None)[2].decode().split()[-1])
    for path, start in ("/stream.ts", b"G"), ("/stream.m3u8", b"#EXTM3U"), (segment, b"G"):
        status, reader, body = get(path, Origin=ALLOWED)
        understood((status, reader) == (200, ALLOWED) and body.startswith(start), f"the allowed site cannot read {path}")
        for headers in {"Host": "evil.test:7380"}, {"Origin": "http://evil.test"}, {"Origin": "null"}:
            require(get(path, **headers) == (403, None, b""), f"{path} was served to {headers}")
    return "only the allowed site was served"
