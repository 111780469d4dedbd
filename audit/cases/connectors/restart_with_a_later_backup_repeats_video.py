"""A lone origin that restarts goes on with whichever encoder calls first, so a backup with more delay repeats video.

The backup has 4 s more delay behind `swarmcast send`, or 7 s more with ffmpeg's own reconnection. The origin is
killed and started at once. The main encoder's link is a moment slower to come back. No picture may be played twice,
by `watch` or from `--hls`. In the controls the backup's link is the slower.
"""

import time

from _cdn import addresses, get
from _rig import KEY, Link, Show, Verdict, begin, clip, pictures, sandbox, send, together

FIFO = (
    "-attempt_recovery 1 -recover_any_error 1 -recovery_wait_time 1 -drop_pkts_on_overflow 1 -restart_with_keyframe 1"
)
box = begin()
match = clip(box, "match.flv", 40)


def run(name, lag, slower):
    show = Show(box, name, "rtmp", "--hls", "--rewind", "1h")
    viewer, links, keys = show.watch(), [Link(show.input_port), Link(show.input_port)], [KEY, KEY + "-backup"]
    main, backup = (
        send(box, f"{name}-send{link.port}", link.port, key=key)
        if name.startswith("send")
        else f"-f fifo -fifo_format flv {FIFO} rtmp://127.0.0.1:{link.port}/live/{key}"
        for link, key in zip(links, keys, strict=True)
    )
    time.sleep(1.5)
    show.roll()
    show.encode("main", match, main)
    show.until(lag)
    show.encode("backup", match, backup)
    show.until(21.5)
    box.stop(show.origin)
    links[slower].rate = 0
    show.start()
    time.sleep(0.3 if name.startswith("send") else 2.5)
    links[slower].rate = None
    show.until(38)
    segments = addresses(addresses(f"http://127.0.0.1:{show.port}/hls/master.m3u8")[0]).values()
    with open(box.path(name + "-hls.ts"), "wb") as file:
        file.writelines(get(it) for it in segments)
    played, listed = viewer.judge(), Verdict(pictures(file.name))
    return played.repeated + listed.repeated, len(played.numbers), f"{name}:\n  watch: {played}\n  HLS: {listed}"


CASES = [("send-control", 4, 1), ("ffmpeg-control", 7, 1), ("send", 4, 0), ("ffmpeg", 7, 0)]
results = together(*((run, *it) for it in CASES))
print(*(it[2] for it in results), sep="\n")
if any(it[0] for it in results[:2]) or any(it[1] < 600 for it in results):
    sandbox.failed("a control repeated video, or a viewer hardly played")
count = sum(it[0] for it in results[2:])
sandbox.verdict(count, f"{count} pictures were given twice")
