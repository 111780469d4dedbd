"""An encoder that returns just as `--end-after` runs out, or as the end is told, loses none of its second half (P131).

Each trial has a break of another length, with `--end-after 3`, at a lone origin or a pair. Every origin's export must
have each picture once, and an app that starts in the second half must play it. The control's break is too short to end.
"""

import time

from _rig import FPS, Show, Verdict, begin, clip, exported, pair, sandbox, send, together

HALF, FLAGS = 8, ("--rewind", "1h", "--hls", "--end-after", "3")
box = begin()
match = clip(box, "match.flv", 3 * HALF)


def run(kind, pause):
    name = f"{kind}-{pause}"
    shows = pair(box, name, "rtmp", *FLAGS) if kind == "pair" else [Show(box, name, kind, *FLAGS)]
    target = send(box, name + "-send", *(it.input_port for it in shows)) if kind == "pair" else shows[0].target()
    shows[0].watch("first")
    shows[0].encode("first", match, f"-t {HALF} {target}").wait(60)
    time.sleep(pause)
    shows[0].began = time.time() - HALF
    second = shows[0].encode("second", match, target, start=HALF)
    time.sleep(4)
    viewer = shows[0].watch("second")
    second.wait(60)
    time.sleep(3)
    played, exports = viewer.judge(), [Verdict(exported(it, "all.ts")[0]) for it in shows]
    print(f"{name}: played {played}; exported {', '.join(map(str, exports))}")
    is_whole = all(len(set(it.numbers)) >= 3 * HALF * FPS - 2 and it.repeated <= 2 for it in exports)
    return name if not is_whole or len(played.numbers) < HALF * FPS else ""


RUNS = [("rtmp", 3), ("rtmp", 4), ("srt", 5), ("udp", 7), *(("pair", it) for it in (3, 4, 7, 14))]
control, *trials = together((run, "pair", 1), *((run, *it) for it in RUNS))
if control:
    sandbox.failed("the control lost video")
sandbox.verdict(any(trials), f"video was lost in: {[it for it in trials if it]}")
