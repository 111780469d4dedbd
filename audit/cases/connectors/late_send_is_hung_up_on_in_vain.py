"""`--drop-late-encoder` does not bring viewers back if the encoder is behind `swarmcast send`: each hang-up adds lag.

The link stalls for 8 s, and then carries just the stream's own rate. The origin hangs up so that the encoder can
return at the present. In the control, ffmpeg calls the origin itself over the same link, and does so.
"""

import time

from _rig import FPS, KEY, Link, Show, begin, clip, sandbox, send, together

FIFO = (
    "-attempt_recovery 1 -recover_any_error 1 -recovery_wait_time 1 -drop_pkts_on_overflow 1 -restart_with_keyframe 1"
)
box = begin()
match = clip(box, "match.flv", 60)


def run(name):
    show = Show(box, name, "rtmp", "--drop-late-encoder")
    viewer, link = show.watch(), Link(show.input_port)
    direct = f"-f fifo -fifo_format flv {FIFO} rtmp://127.0.0.1:{link.port}/live/{KEY}"
    target = send(box, "send", link.port) if name == "behind-send" else direct
    time.sleep(1)
    show.roll()
    show.encode("encoder", match, target)
    show.until(5)
    link.rate = 0
    time.sleep(8)
    link.rate = 61_000
    show.until(58)
    played = viewer.judge()
    lags = [it.split("which was ")[1].split(" behind")[0] for it in box.said(name).splitlines() if "Hung up" in it]
    return sum(it > 13 * FPS for it in played.numbers), f"{name}: {played}; hung up at {lags}"


control, trigger = together((run, "direct"), (run, "behind-send"))
print(control[1], trigger[1], sep="\n")
if control[0] < 10 * FPS:
    sandbox.failed("the control's viewer did not come back")
sandbox.verdict(trigger[0] < 10 * FPS, f"{trigger[0]} pictures were played in the 45 s after the stall")
