"""After `watch` has been paused for 40 s, a player that opens its /stream.m3u8 is told to start in video from before
the pause. The libraries for apps use the same server. P2, P9, P418.

The controls are a player of /stream.m3u8 before the pause, and one of /stream.ts after it.
"""

import re
import signal
import threading
import time
import urllib.request

from _common import KEY, Viewer, clip, encoder, failed, origin, path, pictures, said, sh, verdict, wait_for

clip(seconds=90)
number = {it: n for n, it in enumerate(pictures("clip.mp4")[0])}
_, link, _ = origin("origin", "--cap", "20Mbit", "--listen", "11.1.0.1:7350", "--input", "rtmp://127.0.0.1:1935")
viewer = Viewer("viewer", link, "--http", "127.0.0.1:7380")
encoder("encoder", f"rtmp://127.0.0.1:1935/live/{KEY}")
wait_for(lambda: "An encoder connected" in said("origin"), 10) or failed("no encoder")
began, SITE = time.time(), "http://127.0.0.1:7380/"


def age(hashes, handed):
    """How old the first of these pictures was."""
    return round(handed - began - number[next(it for it in hashes if it in number)] / 25, 1)


def by_ffmpeg(target):
    asked, lines = (
        time.time(),
        sh(
            f"timeout 45 ffmpeg -v quiet -analyzeduration 500k -i {SITE}{target} -map 0:v -frames:v 5 -f framemd5 -"
        ).splitlines(),
    )
    return age([it.split()[-1] for it in lines], asked)


def by_the_start_tag():
    """The age of the segment that EXT-X-START points into, or else of the third from the end."""
    playlist = SITE + urllib.request.urlopen(SITE + "stream.m3u8", timeout=45).read().decode().split()[-1]
    text = urllib.request.urlopen(playlist, timeout=45).read().decode()
    segments, start = re.findall(r"EXTINF:([\d.]+),\n(.*)", text), re.search(r"TIME-OFFSET=([\d.]+)", text)
    ends = [sum(float(length) for length, _ in segments[: n + 1]) for n in range(len(segments))]
    name = (
        next(it[1] for it, end in zip(segments, ends, strict=False) if end > float(start[1]))
        if start
        else segments[-3:][0][1]
    )
    open(path("segment.ts"), "wb").write(urllib.request.urlopen(playlist.replace("stream.m3u8", name)).read())
    handed = time.time()
    return age(pictures("segment.ts")[0], handed)


time.sleep(16)
before = by_ffmpeg("stream.m3u8"), by_the_start_tag()
viewer.process.send_signal(signal.SIGSTOP)
time.sleep(40)
viewer.process.send_signal(signal.SIGCONT)
time.sleep(0.5)
after = {}
jobs = {
    "ffmpeg": lambda: by_ffmpeg("stream.m3u8"),
    "EXT-X-START": by_the_start_tag,
    "stream.ts": lambda: by_ffmpeg("stream.ts"),
}
threads = [threading.Thread(target=lambda it=it: after.update({it: jobs[it]()}), daemon=True) for it in jobs]
[it.start() for it in threads], [it.join(60) for it in threads]
print(f"age of the first picture in seconds: HLS before the pause {before}; after it {after}")
if len(after) < 3 or max(*before, after.pop("stream.ts")) > 12:
    failed("a control got old video, or none")
verdict(max(after.values()) > 15, f"an HLS player was started on video that was {max(after.values())} s old")
