"""P70, P251, P267, P419: an encoder that is cut off costs time, and the recording and the replay play on after it.

An SRT encoder stops after 5 s, and another then sends 8 s. In the control the first stops between two pictures.
In the trigger it stops in the middle of one, as when its link fails. Chromium plays the MP4 export,
and hls.js and the origin's own page play the replay.
"""

import os
import subprocess as sp
import time

from _feeds import Origin, begin, clip, in_chromium, sandbox, together

box = begin()
source = clip(box, "source.ts", 8, "-c:a aac -pes_payload_size 0 -b:v 1M", size="320x180")
data = open(source, "rb").read()
starts = [at for at in range(0, len(data), 188) if data[at + 1 : at + 3] == b"\x41\x00"]
LAST = 125


def broadcast(name, extra_packets):
    origin = Origin(box, name, "srt", "--page", os.path.abspath("web/dist"), end_after=8)
    argv = f"ffmpeg -v error -probesize 32 -f data -raw_packet_size 1316 -i - -map 0 -c copy -f data {origin.srt}"
    sender, began = box.spawn(name + "-sender", argv.split(), stdin=sp.PIPE, bufsize=0), time.monotonic()
    cuts = [0, *starts[1 : LAST + 1], starts[LAST] + 188 * extra_packets]
    for nth, (start, end) in enumerate(zip(cuts, cuts[1:], strict=False)):
        time.sleep(max(0, began + nth / 25 - time.monotonic()))
        sender.stdin.write(data[start:end])
    time.sleep(1)
    box.stop(sender)
    origin.encoder(source).wait(60)
    origin.master(is_ended=True)
    return origin


def judge(origin):
    path, _, said = origin.export("match.mp4")
    played = in_chromium(box, 40, f"Chromium={path}", f"hls.js={origin.hls}", f"page=http://127.0.0.1:{origin.port}/")
    for what, it in zip(
        ("the export in Chromium", "the replay in hls.js", "the replay on our page"), played, strict=False
    ):
        print(
            f"{origin.name}, {what}: reached {it['time']:.1f} s of {it['duration'] or 0:.1f}"
            f" {[why[:40] for why in it['errors']]}"
        )
    print(
        f"{origin.name}: verify exits with {box.run('verify', origin.name).returncode}; export says 'damage':"
        f" {'amage' in said}"
    )
    return played


control, trigger = map(judge, together(lambda: broadcast("control", 0), lambda: broadcast("trigger", 7)))
judged = [bad for good, bad in zip(control, trigger, strict=False) if good["time"] > 8]
if len(judged) < 2:
    sandbox.failed("the control did not play")
failures = sum(it["time"] < 8 and bool(it["errors"]) for it in judged)
sandbox.verdict(failures, f"{failures} of {len(judged)} stop with an error where the first encoder did")
