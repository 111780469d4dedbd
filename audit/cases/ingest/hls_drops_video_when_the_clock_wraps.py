"""When MPEG-TS's clock wraps, as it does every 26.5 hours, `stream.m3u8` drops all up to the next keyframe (P3, P6).

That is so at `watch` and at the origin, and no skip is reported. The clock wraps at 8.5 s, and keyframes are 4 s apart.
In the control it does not wrap.
"""

from pathlib import Path

from _camera import AAC, H264, PORTS, Show, Verdict, background, begin, clip, pictures, sandbox, together
from _packets import PROMPT, follow_hls, send, timetable

box = begin()


def lost(name, url):
    Path(box.path(name)).write_bytes(b"".join(follow_hls(url, 24)[0]))
    seen = Verdict(pictures(box.path(name)))
    print(f"{name}: {seen}")
    return len(set(range(100, 400)) - set(seen.numbers))


def run(name, offset):
    options = f"{H264} -g 100 {AAC} {PROMPT} -output_ts_offset {offset}"
    table = timetable(clip(box, name + ".ts", 26, options, size="160x96"))
    show, address = Show(box, name, "-", "--hls"), f"127.0.0.1:{next(PORTS)}"
    box.watch(name + "-viewer", show.link, "--http", address)
    background(send, show, table)
    return together(
        (lost, name + "-at-watch", f"http://{address}/stream.m3u8"),
        (lost, name + "-at-origin", f"http://127.0.0.1:{show.port}/hls/stream.m3u8"),
    )


control, trigger = together((run, "steady", 95000), (run, "wrapping", 95434.5))
if any(control):
    sandbox.failed("the control lost pictures")
sandbox.verdict(any(trigger), f"HLS lacks {trigger[0]} pictures at watch, and {trigger[1]} at the origin")
