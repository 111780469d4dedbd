"""MPEG-TS lists sound that begins 2 s into a group of pictures of 10 s. Chromium must decode it before the next
keyframe, and its picture must keep moving. The control has sound from the start. Needs chromium and web/dist.

    python3 browsers_miss_sound_that_begins_between_keyframes.py target/release/swarmcast
"""

import time

from browser_rig import HOST, add_interface, moving, open_tab
from media_rig import X264, Show, ffmpeg, picture, pid, seal, timed_packets, together, tone, verdict

seal()
add_interface()


def trial(name, begins, options):
    ffmpeg(f"{picture()} {tone()} -t 26 {X264} -g 250 -c:a aac -b:a 64k {options} {name}.ts")
    packets = [(at, it) for at, it in timed_packets(f"{name}.ts") if pid(it) != 0x101 or at >= begins]

    def run():
        show = Show(name, "udp", host=HOST)
        (browser, looks), began = open_tab(show), time.time()
        show.send_udp(packets)
        browser.terminate()
        browser.wait()
        show.stop()
        decoded = [int(it[3]) for it in looks if began + 15 <= it[0] < began + 19]
        rate, (moved, states) = (decoded[-1] - decoded[0]) * 8 / 4, moving(looks, began + 8, began + 25)
        print(f"{name}: it decoded {rate:.0f} bit/s of sound; the picture moved {moved:.0%} of the time; {states}")
        return rate > 20_000 and moved > 0.8

    return run


r = together(
    control=trial("control", 0, "-pes_payload_size 0"),
    prompt=trial("prompt", 12, "-ac 2 -ar 48000 -pes_payload_size 0"),
    lagging=trial("lagging", 12, "-ac 1 -ar 44100"),
)
verdict(r["control"], not all(r.values()))
