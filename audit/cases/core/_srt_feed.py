"""One encoder that sends _video's pictures by SRT, and reconnects: _srt_feed.py MATCH KBIT GOP ZERO URL..."""

import ctypes
import ctypes.util
import socket
import struct
import sys
import threading
import time
import urllib.parse
from _video import FPS, Video

srt = ctypes.CDLL(ctypes.util.find_library("srt-gnutls") or ctypes.util.find_library("srt"))
srt.srt_startup(), srt.srt_setloglevel(0)
video, zero, frames = Video(1, *map(int, sys.argv[1:4])), float(sys.argv[4]), []


def send(url):
    url = urllib.parse.urlsplit(url)
    query = dict(urllib.parse.parse_qsl(url.query))
    to = struct.pack("=H", socket.AF_INET) + struct.pack(">H4s8x", url.port, socket.inet_aton(url.hostname))
    while True:
        s = srt.srt_create_socket()
        for option, value in (26, query["passphrase"].encode()), (46, query["streamid"].encode()):
            srt.srt_setsockflag(s, option, value, len(value))
        is_up = srt.srt_connect(s, to, 16) >= 0
        at = len(frames)
        is_up and print("connected", url.hostname, at, flush=True)
        while is_up:
            while at >= len(frames):
                time.sleep(0.01)
            parts = [frames[at][i : i + 1316] for i in range(0, len(frames[at]), 1316)]
            is_up, at = all(srt.srt_send(s, it, len(it)) > 0 for it in parts), at + 1
            is_up or print("lost", url.hostname, at, flush=True)
        srt.srt_close(s), time.sleep(0.5)


while len(frames) / FPS < time.time() - zero:
    frames.append(video.next_frame())
for it in sys.argv[5:]:
    threading.Thread(target=send, args=[it], daemon=True).start()
while len(frames) < 2000 * FPS:
    time.sleep(max(0, zero + len(frames) / FPS - time.time()))
    frames.append(video.next_frame())
