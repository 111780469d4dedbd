"""P70, P84, P267: H.264 and AAC by RTMP give a replay and an export that play.

Some encoders send each NAL unit as a message of its own. In the trigger an SEI comes before each keyframe in that way,
with the same timestamp and the same flag. In the control the same SEI is inside the keyframe's message.
"""

import os
import re

from _feeds import PICTURE, Origin, Publisher, begin, clip, in_chromium, sandbox, tags_of, together

box = begin()
tags = tags_of(clip(box, "source.flv", 10))
SEI = b"\0\0\0\x14\x06\x05\x10" + b"u" * 16 + b"\x80"


def broadcast(name, is_apart):
    sent = []
    for kind, ms, body in tags:
        bodies = [body]
        if kind == PICTURE and body[:2] == b"\x17\x01":
            bodies = [body[:5] + SEI, body] if is_apart else [body[:5] + SEI + body[5:]]
        sent += [(kind, ms, it) for it in bodies]
    origin = Origin(box, name, "rtmp", "--page", os.path.abspath("web/dist"))
    Publisher(origin.inlet).play(sent)
    origin.master(is_ended=True)
    return origin


def judge(origin):
    path = origin.export("match.mp4")[0]
    played = in_chromium(box, 25, f"Chromium={path}", f"page=http://127.0.0.1:{origin.port}/")
    for what, it in zip(("the export in Chromium", "the replay on our page"), played, strict=False):
        print(f"{origin.name}, {what}: reached {it['time']:.1f} s of 10 {[why[:40] for why in it['errors']]}")
    print(f"{origin.name}: the origin warned of {set(re.findall(r'Warning .([a-z_]+)', box.said(origin.name)))}")
    return [it["time"] > 8 for it in played]


control, trigger = map(judge, together(lambda: broadcast("control", False), lambda: broadcast("trigger", True)))
if not all(control):
    sandbox.failed("the control did not play")
sandbox.verdict(not all(trigger), f"{trigger.count(False)} of 2 do not play")
