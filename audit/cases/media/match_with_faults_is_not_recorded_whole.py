"""Five live minutes go through a ladder, to an origin and its standby, while three Chromiums watch. The origin's
ffmpeg is killed, and then the origin. It is started again, and the standby is killed in turn, so its folder lacks
the end of the match. Together they must export frame for frame, and the browsers must play between the faults.
The control is that a folder lacks something, and that the browsers played at first. Needs chromium and web/dist.

    python3 match_with_faults_is_not_recorded_whole.py target/release/swarmcast
"""

import signal
import subprocess as sp
import time

from browser_rig import HOST, add_interface, moving, open_tab
from media_rig import X264, decoded, ffmpeg, path, picture, seal, start, timed_packets, together, tone, verdict
from recording_rig import coded_frames, pair, signal_ffmpeg

seal()
add_interface()
ffmpeg(f"{picture('640x360')} {tone()} -t 300 {X264} -g 50 -b:v 1500k -c:a aac in.ts")
PACKETS = timed_packets("in.ts")
first, second = pair("match", "--ladder", "360p:800kbit,180p:300kbit", host=HOST)
tabs = []
for nth in range(3):
    first.name = f"tab{nth}"  # Each needs a profile of its own.
    tabs.append(open_tab(first))
began = time.time()


def faults():
    for at, fault in (
        (60.5, lambda: signal_ffmpeg(first, signal.SIGKILL)),
        (120.7, first.origin.kill),
        (150, lambda: setattr(first, "origin", start(first.origin.args, stderr=sp.DEVNULL))),
        (221.3, second.origin.kill),
    ):
        time.sleep(began + at - time.time())
        fault()


def frames_in(name):
    with open(name, "rb") as file:
        return coded_frames(file)


together(limit_s=330, a=lambda: first.send_udp(PACKETS), b=lambda: second.send_udp(PACKETS), faults=faults)
for browser, _ in tabs:
    browser.terminate()
first.stop(5)
SPANS = (20, 60), (70, 120), (130, 221), (231, 298)
played = [min(moving(looks, began + since, began + until)[0] for _, looks in tabs) for since, until in SPANS]
print("between the faults, the worst browser's picture moved", ", ".join(f"{it:.0%}" for it in played), "of the time")
for nth, (_, looks) in enumerate(tabs):
    stills = [(at, *moving(looks, began + at, began + at + 5)) for at in range(0, 300, 5)]
    print(f"browser {nth} stood still at", [(at, f"{1 - it:.0%}", states) for at, it, states in stills if it < 0.8])
print("the standby said", [line[:60] for line in second.log().splitlines() if line.startswith(("Warning", "This"))])
sent, own, standbys = map(frames_in, (path("in.ts"), first.export(), second.export()))
print(f"sent: {sent}\nthe origin has {own}\nthe standby has {standbys}")
both = frames_in(first.export("both.ts", other=second))
is_mp4_whole = decoded(first.export("both.mp4", other=second)) == decoded("in.ts")
print(f"joined: {both}; the same as was sent: {both == sent}; and so are the pictures of an MP4: {is_mp4_whole}")
is_one_short = len(standbys.pictures) < len(sent.pictures) == 7500
verdict(is_one_short and played[0] > 0.9, both != sent or not is_mp4_whole or min(played) < 0.9)
