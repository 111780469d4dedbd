"""A feed behind a thin link passes for one with a slow clock, if a relay strips its padding on the way (P139).

A camera with a good clock sends padded MPEG-TS over a link that has 98.2% of its rate, and which stalls once for 5 s.
`ffmpeg -c copy` passes it on by RTMP. An app must be given nothing that is over 8 s old. The control's link has the
whole rate.
"""

import contextlib
import subprocess as sp

from _rig import AAC, FPS, H264, Show, background, begin, clip, sandbox, together

SECONDS, RATE, READ = 300, 4_000_000 // 8, 188 * 14
PADDED = f"{H264.split(' -b:v')[0]} -crf 30 {AAC} -pes_payload_size 0 -muxrate {8 * RATE}"
box = begin()
match = clip(box, "match.ts", SECONDS + 5, PADDED, size="192x112")


def carry(show, relay, share):
    with open(match, "rb") as file, contextlib.suppress(BrokenPipeError):
        while data := file.read(READ):
            due = file.tell() / RATE / share
            show.until(due + 5 * (due > 15))
            relay.stdin.write(data)


def run(name, share):
    show = Show(box, name, "rtmp")
    viewer = show.watch()
    words = f"ffmpeg -v warning -analyzeduration 300000 -f mpegts -i - -c copy -flush_packets 1 {show.target()}"
    relay = box.spawn(name + "-relay", words.split(), stdin=sp.PIPE, bufsize=0)
    show.roll()
    background(carry, show, relay, share)
    show.until(SECONDS)
    lag = show.metrics("input_lag_seconds")
    played = viewer.judge()
    print(f"{name}: {played}; {viewer.says()}; {lag}")
    return played


control, trial = together((run, "control", 1), (run, "thin", 0.982))
if control.too_old or len(control.numbers) < (SECONDS - 20) * FPS:
    sandbox.failed("the control was not played in time")
sandbox.verdict(trial.too_old, f"{trial.too_old} pictures were over 8 s old, and the oldest {trial.oldest:.1f} s")
