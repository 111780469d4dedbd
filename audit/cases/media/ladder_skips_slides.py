"""With --ladder, ffmpeg holds five pictures until more come. At a slide every 2 s, all that it puts out is too old
to play. The control is the same stream with no ladder, and the ladder's recording must have all of the sound.

    python3 ladder_skips_slides.py target/release/swarmcast
"""
from media_rig import *

seal()
ffmpeg(f"{picture()} {tone()} -t 26 {X264} -g 1 -bf 0 -c:a aac -pes_payload_size 0 moving.ts")
SLIDES = slides("moving.ts", 50)
SENT = frames_on(0x101, SLIDES)


def show(name, *options):
    def run():
        s = Show(name, "udp", *options)
        s.send_udp(SLIDES)
        played, recorded = len(times(s.stop(8).output, "a:0")), len(times(s.sent(), "a:0"))
        print(f"{name}: {played} of {SENT} frames of sound were played, and {recorded} recorded")
        return played > 0.9 * SENT, recorded > 0.9 * SENT
    return run


r = together(control=show("control"), ladder=show("ladder", "--ladder", "300kbit"))
verdict(all(r["control"]) and r["ladder"][1], not r["ladder"][0])
