"""If an RTMP encoder's picture begins long after its sound, viewers get it, but the export has no picture at all (P70,
P131).

The camera begins 100 s after the microphone. In the control it begins after 4 s.
"""

import socket
import struct

from _camera import KEY, Show, begin, clip, exported, sandbox, together

box = begin()
with open(clip(box, "match.flv", 124), "rb") as file:
    data, at, tags = file.read(), 13, []
while at + 11 < len(data):
    length = int.from_bytes(data[at + 1 : at + 4], "big")
    tags.append((int.from_bytes(data[at + 4 : at + 7], "big"), data[at], data[at + 11 : at + 11 + length]))
    at += length + 15
SOUND, VIDEO, COMMAND = 8, 9, 20


def run(name, late):
    show = Show(box, name, "rtmp")
    line = socket.create_connection(("127.0.0.1", show.input_port))

    def send(ms, kind, body):
        line.sendall(b"\4" + ms.to_bytes(3, "big") + len(body).to_bytes(3, "big") + bytes([kind, 1, 0, 0, 0]) + body)

    line.sendall(b"\3" + bytes(2 * 1536))
    send(0, 1, (1 << 20).to_bytes(4, "big"))
    send(0, COMMAND, b"\2\0\7publish\0" + struct.pack(">d", 1) + b"\5\2\0" + bytes([len(KEY)]) + KEY.encode())
    show.roll()
    header, viewer = next(body for _, kind, body in tags if kind == VIDEO), None
    for ms, kind, body in (it for it in tags if it[0] < (late + 22) * 1000):
        show.until(ms / 1000)
        if kind == VIDEO and ms >= late * 1000 and header:
            header = send(ms, VIDEO, header)
        if kind == SOUND or not header:
            send(ms, kind, body)
        if ms > (late + 5) * 1000:
            viewer = viewer or show.watch()
    played = len(viewer.judge().numbers)
    (ts, said), (mp4, _) = exported(show, "all.ts"), exported(show, "all.mp4")
    return (
        played,
        min(len(ts), len(mp4)),
        f"{name}: a viewer played {played} pictures; the exports have {len(ts)} and {len(mp4)}, and say {said!r}",
    )


control, trigger = together((run, "soon", 4), (run, "late", 100))
print(control[2], trigger[2], sep="\n")
if min(control[0], control[1], trigger[0]) < 250:
    sandbox.failed("the control lost pictures, or none was played")
sandbox.verdict(trigger[1] < trigger[0], f"{trigger[0]} pictures were played, and {trigger[1]} exported")
