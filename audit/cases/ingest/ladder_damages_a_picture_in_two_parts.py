"""U24. Under --ladder, a pause between two PES packets of one picture spoils it and those after it (P70, P419).

A keyframe is sent as two PES packets, each with its length, and only sound comes for 1.2 s between them.
One control has no pause, and the other has no ladder.
"""

from _camera import AAC, H264, Show, begin, clip, sandbox, sp, together
from _packets import PROMPT, SOUND, VIDEO, payload, pid, send, timetable

box = begin()
match = clip(box, "match.ts", 14, f"{H264} -bf 0 {AAC} {PROMPT} -omit_video_pes_length 0")
table = timetable(match)


def packets_of(pes, flags):
    pes = pes[:4] + (len(pes) - 6).to_bytes(2, "big") + pes[6:]
    for at in range(0, len(pes), 182):
        part = pes[at : at + 182]
        head = bytes([0x47, 0x01 if at else 0x41, 0, 0x30, 183 - len(part), 0 if at else flags])
        yield head + b"\xff" * (182 - len(part)) + part


def feed(pause):
    start, end = [n for n, (_, it) in enumerate(table) if pid(it) == VIDEO and it[1] & 64][150:152]
    due, pes = table[start][0], b"".join(payload(it) for _, it in table[start:end] if pid(it) == VIDEO)
    later = [it for it in table[start:end] if pid(it[1]) != VIDEO] + table[end:]
    rest = [(due, it) for it in packets_of(b"\0\0\1\xe0\0\0\x80\0\0" + pes[len(pes) // 2 :], 0)] + later
    rest = sorted(((at if pid(it) == SOUND else max(at, due + pause), it) for at, it in rest), key=lambda it: it[0])
    count = 0
    for at, it in table[:start] + [(due, it) for it in packets_of(pes[: len(pes) // 2], 0x40)] + rest:
        if pid(it) == VIDEO:
            it, count = it[:3] + bytes([it[3] & 0xF0 | count % 16]) + it[4:], count + 1
        yield at, it


def thumbnails(file):
    words = f"ffmpeg -v quiet -i {file} -vsync passthrough -vf scale=16:9:flags=area,format=gray -f rawvideo -"
    data = sp.run(words.split(), capture_output=True, timeout=60).stdout
    return [data[at : at + 144] for at in range(0, len(data), 144)]


def run(name, pause, *flags):
    show = Show(box, name, "udp", *flags)
    viewer = show.watch()
    show.roll()
    send(show, list(feed(pause)))
    played, true = viewer.judge(), thumbnails(match)
    errors = [
        255 if it.number is None else max(abs(a - b) for a, b in zip(small, true[it.number], strict=False))
        for it, small in zip(played.pictures, thumbnails(viewer.file), strict=False)
    ]
    spoilt = sum(it > 12 for it in errors) + len(set(range(140, 210)) - set(played.numbers))
    print(f"{name}: {spoilt} pictures are unlike the source's or missing, the worst by {max(errors)}; played {played}")
    return spoilt


LADDER = "--ladder", "600kbit"
*controls, trigger = together((run, "no-pause", 0, *LADDER), (run, "no-ladder", 1.2), (run, "paused", 1.2, *LADDER))
if any(controls):
    sandbox.failed("a control has spoilt pictures")
sandbox.verdict(trigger, f"{trigger} pictures were spoilt")
