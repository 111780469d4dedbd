"""Sends MPEG-TS on a timetable that a case may change, and follows an HLS playlist."""

import contextlib
import itertools
import socket
import time
import urllib.request
from pathlib import Path
from urllib.parse import urljoin

VIDEO, SOUND = 0x100, 0x101
PROMPT = "-max_interleave_delta 0 -pes_payload_size 0"


def pid(packet):
    return (packet[1] & 31) << 8 | packet[2]


def payload(packet):
    return packet[5 + packet[4] :] if packet[3] & 32 else packet[4:]


def timetable(file):
    """Each packet, after the second at which its timestamps say that it is due."""
    data, table, first, due = Path(file).read_bytes(), [], None, 0.0
    for at in range(0, len(data), 188):
        packet = data[at : at + 188]
        body = payload(packet)
        if packet[1] & 64 and body[:3] == b"\0\0\1" and body[7] & 128:
            a, b, c, d, e = body[14:19] if body[7] & 64 else body[9:14]
            ticks = (a >> 1 & 7) << 30 | b << 22 | c >> 1 << 15 | d << 7 | e >> 1
            first = ticks if first is None else first
            due = max(due, ((ticks - first + 2**32) % 2**33 - 2**32) / 90000)
        table.append((due, packet))
    return table


def send(show, table):
    """By UDP, or else down the origin's pipe."""
    out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    for due, group in itertools.groupby(table, lambda it: it[0]):
        show.until(due)
        data = b"".join(packet for _, packet in group)
        if show.kind != "udp":
            with contextlib.suppress(BrokenPipeError):
                show.origin.stdin.write(data)
            continue
        for at in range(0, len(data), 1316):
            out.sendto(data[at : at + 1316], ("127.0.0.1", show.input_port))


def get(url):
    """The body, and its address after any redirects."""
    with urllib.request.urlopen(url, timeout=35) as answer:
        return answer.read(), answer.url


def follow_hls(url, seconds):
    """Every segment of a playlist or its first variant, until it ends, and the errors on the way."""
    segments, errors, end = {}, [], time.time() + seconds
    while time.time() < end:
        try:
            text, source = get(url)
            listed = [urljoin(source, it) for it in text.decode().splitlines() if it and it[0] != "#"]
            if b"STREAM-INF" in text:
                url = listed[0]
                continue
            for it in listed:
                if it.split("?")[0] not in segments:
                    segments[it.split("?")[0]] = get(it)[0]
            if b"ENDLIST" in text:
                break
        except OSError as error:
            errors.append(f"{error} {getattr(error, 'headers', {}).get('Swarmcast-Refusal', '')}")
        time.sleep(0.5)
    return list(segments.values()), errors
