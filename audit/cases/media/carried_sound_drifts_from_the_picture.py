"""As sound_drifts_from_the_picture.py, but for input that the origin carries byte for byte: MPEG-TS, and fragmented MP4
whose frames of sound are as long as their timestamps are far apart. The sound card is 0.5% off, but not the control's.

    python3 carried_sound_drifts_from_the_picture.py target/release/swarmcast
"""

import time

from browser_rig import HOST, add_interface
from feed_rig import SWEEP, Tab, numbered, sound_drift_ms
from media_rig import X264, Show, ffmpeg, seal, together, verdict

seal()
add_interface()
ffmpeg(f"{numbered()} {SWEEP} -t 64 {X264} -preset ultrafast -c:a pcm_s16le base.mkv")
FORMATS = dict(ts="-f mpegts", mp4="-movflags empty_moov+default_base_moof+frag_keyframe -frag_duration 200000 -f mp4")


def trial(name, speed, container):
    sound = f"-af aresample={round(48000 * speed)},asetrate=48000 -ac 1 -c:a aac -aac_coder fast"
    ffmpeg(f"-i base.mkv -c:v copy {sound} -bsf:a setts=ts=TS/{speed} {name}.nut")

    def run():
        show = Show(name, "-", host=HOST, watch=None)
        ffmpeg(f"-re -i {name}.nut -c copy -flush_packets 1 {container} -", wait=False, stdout=show.origin.stdin)
        tab = Tab(show)
        time.sleep(max(0, show.began + 62 - time.time()))
        return sound_drift_ms(name, tab.close())

    return run


SPEEDS = dict(control=1, slow=0.995, fast=1.005)
r = together(**{f"{a}-{b}": trial(f"{a}-{b}", SPEEDS[b], FORMATS[a]) for a in FORMATS for b in SPEEDS})
controls_held = None not in r.values() and max(r["ts-control"], r["mp4-control"]) < 70
verdict(controls_held, any((it or 0) > 110 for it in r.values()))
