"""With --ladder, the origin's ffmpeg is killed, or held up for 6 s. The encoder delivered every frame, so the recording
must have them all. The control has no fault.

    python3 ladder_records_only_what_ffmpeg_gave.py target/release/swarmcast
"""

import signal
import time
from functools import partial

from media_rig import X264, Show, ffmpeg, path, picture, seal, timed_packets, together, tone, verdict
from recording_rig import coded_frames, signal_ffmpeg

seal()
ffmpeg(f"{picture()} {tone()} -t 30 {X264} -g 50 -bf 0 -c:a aac in.ts")


def is_whole(name, *signals):
    """Whether the recording has as many pictures, and whether it has every frame unchanged."""
    show = Show(name, "udp", "--ladder", "300kbit", watch=None)
    together(
        feed=lambda: show.send_udp(timed_packets("in.ts")),
        fault=lambda: (time.sleep(10.5), signal_ffmpeg(show, *signals)),
    )
    with open(show.stop(8).export(), "rb") as export, open(path("in.ts"), "rb") as source:
        got, sent = coded_frames(export), coded_frames(source)
    print(f"{name}: {got} were recorded, of {sent}")
    return len(got.pictures) == 750, got == sent


whole = together(
    control=partial(is_whole, "control"),
    killed=partial(is_whole, "killed", signal.SIGKILL),
    held=partial(is_whole, "held", signal.SIGSTOP, signal.SIGCONT),
)
verdict(whole["control"][0], not all(map(all, whole.values())))
