"""U25. In Chromium, the sound of fragmented MP4 with chunks of 2 s drifts away from the picture (video.md).

The sound card is 0.5% slow. One control has a true card, and the other chunks of 0.2 s. Its rig is audit/cases/media.
"""

import os
import sys
import time

sys.path.insert(1, os.path.abspath("audit/cases/media"))
from browser_rig import HOST, add_interface  # noqa: E402
from feed_rig import SWEEP, Tab, numbered, sound_drift_ms  # noqa: E402
from media_rig import X264, Show, ffmpeg, seal, together, verdict  # noqa: E402

seal()
add_interface()
ffmpeg(f"{numbered()} {SWEEP} -t 64 {X264} -g 50 -preset ultrafast -c:a pcm_s16le base.mkv")


def trial(name, speed, chunk_ms):
    sound = f"-af aresample={round(48000 * speed)},asetrate=48000 -ac 1 -c:a aac -aac_coder fast"
    ffmpeg(f"-i base.mkv -c:v copy {sound} -bsf:a setts=ts=TS/{speed} {name}.nut")
    container = f"-movflags empty_moov+default_base_moof+frag_keyframe -frag_duration {1000 * chunk_ms} -f mp4"

    def run():
        show = Show(name, "-", host=HOST, watch=None)
        ffmpeg(f"-re -i {name}.nut -c copy -flush_packets 1 {container} -", wait=False, stdout=show.origin.stdin)
        tab = Tab(show)
        time.sleep(max(0, show.began + 62 - time.time()))
        return sound_drift_ms(name, tab.close())

    return run


r = together(true=trial("true", 1, 2000), short=trial("short", 0.995, 200), long=trial("long", 0.995, 2000))
verdict(None not in r.values() and max(r["true"], r["short"]) < 70, (r["long"] or 0) > 110)
