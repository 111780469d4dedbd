"""An encoder's sound card runs off its nominal rate, and each frame is stamped by the encoder's own clock. In Chromium,
sound and picture part without limit. The error here is 0.5%, so that 40 s stand for an hour at 55 ppm. Dropping a frame
of sound every 3 s has the same effect. The control does neither. Further arguments go to the origin.

    python3 sound_drifts_from_the_picture.py target/release/swarmcast
"""

import sys
import time

from browser_rig import HOST, add_interface
from feed_rig import SWEEP, Tab, background, numbered, sound_drift_ms
from media_rig import X264, Show, ffmpeg, flv_tags, publish_rtmp, seal, together, verdict

seal()
add_interface()
ffmpeg(f"{numbered()} {SWEEP} -t 64 {X264} -preset ultrafast -c:a pcm_s16le base.mkv")


def trial(name, speed):
    resample = f"aresample={round(48000 * speed)},asetrate=48000"
    ffmpeg(f"-i base.mkv -c:v copy -af {resample} -ac 1 -c:a aac -aac_coder fast {name}.flv")
    tags = [(round(ms / speed) if kind == 8 else ms, kind, body) for ms, kind, body in flv_tags(f"{name}.flv")]
    tags = [it for it in tags if not (name == "lossy" and it[1] == 8 and it[0] > 2000 and it[0] % 3000 < 21)]

    def run():
        show = Show(name, "rtmp", *sys.argv[2:], host=HOST, watch=None)
        encoder = background(publish_rtmp, show, sorted(tags, key=lambda it: it[0]))
        tab = Tab(show)
        time.sleep(max(0, show.began + 62 - time.time()))
        frames = tab.close()
        encoder.join()
        return sound_drift_ms(name, frames)

    return run


r = together(**{name: trial(name, speed) for name, speed in dict(control=1, slow=0.995, fast=1.005, lossy=1).items()})
verdict(None not in r.values() and r["control"] < 70, any((it or 0) > 110 for it in r.values()))
