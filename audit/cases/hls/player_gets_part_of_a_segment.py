"""If an origin falls silent while our nginx fetches a segment, the player is given the first part of it. GStreamer
shows that part, fetches the segment again, and shows it from its start (P10, P281). A player whose own download has
broken off must be given the rest, if it asks nginx or an origin for that.

The stream is free at one site and paid at the other. The control is an earlier segment, with no fault.
"""

import http.client
from urllib.parse import urlsplit

from _hls import BINARY, Feed, Playlist, Site, clip, failed, frames_in, insist, path, sh, together, variants, verdict

PICTURES = 50
frames = clip(30, gop=PICTURES, kbit=2000, size="640x360")


def pictures_given(url, source):
    """All that a player is sent, if it asks again after a broken answer."""
    address, given = urlsplit(url), []
    for _ in range(3):
        connection = http.client.HTTPConnection(address.netloc, timeout=15, source_address=(source, 0))
        try:
            connection.request("GET", address.path)
            return given + frames_in(connection.getresponse().read())
        except http.client.IncompleteRead as error:
            given += frames_in(error.partial[: len(error.partial) // 188 * 188])
        except (OSError, http.client.HTTPException):
            pass
    return given


def trial(name, flags):
    site = Site(name, f"--hls {flags}")
    for machine in "AB":
        site.start(machine)
    site.nginx()
    Feed(frames, site.inputs()).until(12)
    link = sh(f"{BINARY} ticket --data {site.data('A')} --key {path(name + '.key')}") if flags else ""
    ticket = link.strip().partition("ticket=")[2]
    player = site.address(1)
    url = variants(f"{site.edge}/hls/master.m3u8?ticket={ticket}", player)[1][0]
    control, struck = [it for it, *_ in Playlist(*insist(url, player)[1:]).segments.values()][-3:-1]
    if len(given := pictures_given(control, player)) != PICTURES:
        failed(f"{name}: with no fault, the player was given {len(given)} pictures")
    direct = variants(f"{site.url['A']}/hls/master.m3u8?ticket={ticket}", player)[1][0]
    for segment in control, next(iter(Playlist(*insist(direct, player)[1:]).segments.values()))[0]:
        whole, address = insist(segment, player)[1], urlsplit(segment)
        connection = http.client.HTTPConnection(address.netloc, timeout=15, source_address=(player, 0))
        connection.request("GET", address.path, headers={"Range": "bytes=1880-"})
        if connection.getresponse().read() != whole[1880:]:
            verdict(True, f"{name}: {address.netloc} did not give the rest of a segment")
    rule = f"type filter hook output priority 0; ip daddr 11.{site.n}.0.1 quota over 250 kbytes drop;"
    sh(f"{site.enter['A']} nft 'table ip cut {{ chain out {{ {rule} }}; }}'")
    return len(pictures_given(struck, player))


counts = together(lambda: trial("free", ""), lambda: trial("paid", "--require-tickets"))
verdict(counts != [PICTURES] * 2, f"for a segment of {PICTURES} pictures, the players were given {counts}")
