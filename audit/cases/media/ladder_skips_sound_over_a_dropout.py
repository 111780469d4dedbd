"""With --ladder, sound is dated by the last picture that ffmpeg has put out. When the camera drops out for 12 s, the
commentary is too old to play for the second half of that. The control is the same stream with no ladder.

    python3 ladder_skips_sound_over_a_dropout.py target/release/swarmcast
"""
from media_rig import *

seal()
ffmpeg(f"{picture()} {tone()} -t 26 {X264} -c:a aac -pes_payload_size 0 moving.ts")
DROPOUT = [(t, p) for t, p in timed_packets("moving.ts") if not (pid(p) == 0x100 and 6 < t < 18)]


def show(name, *options):
    def run():
        s = Show(name, "udp", *options)
        s.send_udp(DROPOUT)
        got, sent = len(times(s.stop(8).output, "a:0")), sum(pid(p) == 0x101 and p[1] >> 6 & 1 for _, p in DROPOUT)
        print(f"{name}: {got} of {sent} frames of sound")
        return got > 0.95 * sent
    return run


r = together(control=show("control"), ladder=show("ladder", "--ladder", "300kbit"))
verdict(r["control"], not r["ladder"])
