"""P251: with --rewind, HLS players get the whole window, and the replay after the end.

An encoder sends 12 s and leaves, and the broadcast ends 20 s later. A new player comes each second.
Those who come while the encoder is sending are the control.
"""

import time

from _feeds import Origin, begin, clip, get, sandbox, variants

box = begin()
origin = Origin(box, "origin", end_after=20)
encoder = origin.encoder(clip(box, "source.flv", 12), origin.rtmp)
playlist = variants(*origin.master())[0]
answers = {"on air": [], "encoder away": [], "after the end": []}
for _ in range(90):
    is_ended = b"ENDLIST" in get(playlist)[2] or bool(answers["after the end"])
    stage = "on air" if encoder.poll() is None else "after the end" if is_ended else "encoder away"
    status, _, body = get(origin.hls)
    answers[stage].append(None if status == 200 else f"{status} {body.decode().split(':')[0]}")
    if len(answers["after the end"]) == 14:
        break
    time.sleep(1)
refusals = {stage: list(filter(None, all)) for stage, all in answers.items()}
for stage, refused in refusals.items():
    print(f"{stage}: {len(refused)} of {len(answers[stage])} players were refused {set(refused) or ''}")
if refusals["on air"] or not answers["after the end"]:
    sandbox.failed("players were refused on air, or it never ended")
sandbox.verdict(
    len(refusals["encoder away"] + refusals["after the end"]) > 1, "whether a window that has video is refused"
)
