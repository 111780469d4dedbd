"""An encoder loses its source, and goes on sending null packets. /readyz must then fail (P75).

The control is the same origin while it has video.
"""

import time

from _common import clip, failed, get, origin, spawn, verdict

NULL_PACKET = b"\x47\x1f\xff\x10" + b"\xff" * 184

clip(seconds=8)
process, _, dashboard = origin("origin", "--cap", "20Mbit", "--listen", "11.1.0.1:7350")
pipe = ["ffmpeg", "-v", "error", "-re", "-i", "clip.mp4", "-c", "copy", "-f", "mpegts", "-"]
encoder = spawn("encoder", pipe, stdout=process.stdin)
with_video, with_nulls = [], []
while encoder.poll() is None:
    with_video.append(get(dashboard, "/readyz")[0])
    time.sleep(0.2)
if 200 not in with_video:
    failed("the origin was never ready")
for _ in range(100):
    process.stdin.write(NULL_PACKET * 40)
    process.stdin.flush()
    with_nulls.append(get(dashboard, "/readyz")[0])
    time.sleep(0.1)
ready = with_nulls[-20:].count(200)
verdict(ready > 0, f"after 8 s of null packets, /readyz was 200 in {ready} calls of 20")
