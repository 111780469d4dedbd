"""A feed's sound is muxed 1.2 s after its picture, with a keyframe each second, and drops out for 3 s.

The HLS of `watch` must have that sound again afterwards. In the control the sound does not lag.
"""

import os
import re
import subprocess as sp
import sys
import time
from urllib.parse import urljoin
from urllib.request import urlopen
from _sides import both
from _video import FPS, Video

SOUND, DATA, URL = b"\xff\xfd\x14\xc4", "/run/cluster/origin", "http://127.0.0.1:8080/stream.m3u8"


def addresses(playlist):
    return [urljoin(playlist, it) for it in re.findall(r"(?m)^[^#\n].*", urlopen(playlist).read().decode())]


def run(lags):
    program, video, sounds = sys.argv[1], Video(1, 0, 300, FPS), []
    flags = ["--data", DATA, "--listen", "127.0.0.1:7350", "--cap", "5Mbit", "--bitrate", "400kbit", "--input", "-"]
    origin = sp.Popen([program, "origin", *flags], stdin=sp.PIPE, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    began = time.time()
    for frame in range(28 * FPS):
        time.sleep(max(0, began + frame / FPS - time.time()))
        packets, its = video.next_frame(), frame - 30 * lags
        sounds.append(packets[-188:])
        origin.stdin.write(packets[:-188] + (sounds[its] if its >= 0 and not 10 * FPS <= its < 13 * FPS else b""))
        origin.stdin.flush()
        if frame == 3 * FPS:
            link = open(os.path.join(DATA, "link")).read().strip()
            watch = [program, "watch", link, "--no-port-mapping", "--http", "127.0.0.1:8080"]
            sp.Popen(watch, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    return sum(urlopen(it).read().count(SOUND) for it in addresses(addresses(URL)[0])[-3:])


control, fault = both(run, 60)
print(f"The last three segments have {fault} frames of the feed's sound, and {control} in the control.")
sys.exit(2 if control < FPS else int(fault < FPS))
