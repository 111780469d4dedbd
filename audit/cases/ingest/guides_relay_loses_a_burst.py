"""The guide's ffmpeg for feeding two origins holds 60 packets, so an encoder's pause costs both recordings that video
(P82, P419).

It then goes on between keyframes, so garbled pictures are signed. Its options are those of the guide of 0.6.
The encoder is stopped for 5 s, four times, since the loss is a race. In the control it sends straight to the origin.
"""

import time

from _camera import KEY, PORTS, RETRY, Verdict, begin, checksums, clip, exported, pair, pause, sandbox, together

box = begin()
match = clip(box, "match.flv", 56)
true = checksums(match)


def run(name):
    first, second = pair(box, name, "rtmp")
    viewer, port = first.watch(), next(PORTS)
    outputs = "|".join(
        f"[f=flv:rw_timeout=3000000]rtmp://127.0.0.1:{it.input_port}/live/{KEY}" for it in (first, second)
    )
    if name == "relay":
        words = f"ffmpeg -v warning -analyzeduration 100k -listen 1 -i rtmp://127.0.0.1:{port}/live -map 0 -c copy"
        box.spawn(name, f"{words} -f tee -use_fifo 1 -fifo_options {RETRY} {outputs}".split())
    time.sleep(2)
    first.roll()
    encoder = first.encode("encoder", match, f"-f flv rtmp://127.0.0.1:{port}/live/live" if name == "relay" else None)
    for at in 8, 17, 26, 35:
        first.until(at)
        pause(encoder.pid, 5)
    first.until(48)
    played, export = viewer.judge(true), Verdict(exported(first, "all.ts", second.name)[0][:-4], true)
    lost = 1100 - len({it.number for it in export.pictures if it.checksum in true and it.number < 1100})
    return lost, f"{name}:\n  played {played}\n  {viewer.says()}\n  both folders exported {export}"


control, trigger = together((run, "straight"), (run, "relay"))
print(control[1], trigger[1], sep="\n")
if control[0]:
    sandbox.failed("the control lost pictures")
sandbox.verdict(trigger[0], f"{trigger[0]} pictures that the encoder delivered are whole in neither recording")
