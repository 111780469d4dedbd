"""RTMP's aggregate messages (RTMP 1.0, 7.1.6) are ignored, so their video is neither played nor saved (P82, P131).

An encoder sends seconds 4 to 6 in aggregates of five messages, as a relaying server may. The control sends none.
"""

import struct
import time

from _feeds import Origin, Publisher, begin, clip, packets, sandbox, tags_of, together

box = begin()
TAGS, AGGREGATE = tags_of(clip(box, "match.flv", 10)), 22


def packed(kind, stamp, body):
    head = bytes([kind]) + len(body).to_bytes(3, "big") + stamp.to_bytes(3, "big") + bytes(4)
    return head + body + struct.pack(">I", 11 + len(body))


def run(name, aggregates):
    origin = Origin(box, name)
    inner = [it for it in TAGS if aggregates and 4000 <= it[1] < 6000]
    groups = [inner[at : at + 5] for at in range(0, len(inner), 5)]
    bundles = [(AGGREGATE, group[0][1], b"".join(packed(*it) for it in group)) for group in groups]
    Publisher(origin.inlet).play([it for it in TAGS if it not in inner] + bundles)
    time.sleep(6)
    file, status, said = origin.export("all.mp4")
    print(f"{name}: export exits with {status}, says {said!r}, and has {packets(file, 'v')} of 250 pictures")
    return packets(file, "v")


control, trigger = together(lambda: run("plain", False), lambda: run("bundled", True))
if control < 248:
    sandbox.failed("the control lost pictures")
sandbox.verdict(trigger < control, f"{control - trigger} pictures were lost")
