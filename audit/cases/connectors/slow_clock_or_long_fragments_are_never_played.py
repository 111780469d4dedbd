"""A piped source that is not late is only recorded, if its clock is slow or its fragments of MP4 are long (P139).

One source stamps its pictures 1.8% slow, and after 100 s its lag must be under a second and no longer growing. Another
writes fragments of 7 s, and an app must play them. The control has a good clock and short fragments.
"""

import time

from _rig import AAC, FPS, H264, Show, begin, clip, sandbox, together

SECONDS, MP4 = 100, "-f mp4 -movflags frag_keyframe+empty_moov+default_base_moof"
box = begin()


def run(name, speed, group, container):
    match = clip(box, f"{name}.mkv", SECONDS + 20, f"{H264.replace('-g 50', f'-g {group}')} {AAC}")
    show = Show(box, name, "-")
    viewer = show.watch()
    words = f"ffmpeg -nostdin -v warning -readrate {speed} -i {match} -c copy -flush_packets 1 {container} -"
    box.spawn(name + "-encoder", words.split(), stdout=show.origin.stdin)
    show.roll()
    show.until(SECONDS)
    lags = [float(it.split()[-1]) for _ in range(5) for it in time.sleep(0.5) or show.metrics("input_lag_seconds")]
    played = viewer.judge()
    print(f"{name}: {played}; the lag is {min(lags):.1f} s")
    return len(played.numbers) / FPS, min(lags)


control, slow, long = together(
    (run, "control", 1, 50, MP4), (run, "slow", 0.982, 50, "-f mpegts"), (run, "long", 1, 175, MP4)
)
if control[0] < SECONDS - 15:
    sandbox.failed("the control was not played")
sandbox.verdict(
    slow[1] > 1 or long[0] < SECONDS - 25,
    f"the slow clock passes for {slow[1]:.1f} s late, and {long[0]:.0f} s of long fragments were played",
)
