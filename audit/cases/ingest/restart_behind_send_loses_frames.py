"""A lone origin that is restarted behind `swarmcast send` costs its viewers and its recording pictures.

It is killed or stopped twice, at different places between keyframes, and is away for 1 s and then for 2.5 s.
Nothing may be lost or played twice, and the picture may stand still only for the restart and 1 s.
One that loses its clock, as in a reboot, may skip to a keyframe, but the export must still be whole.
In the control the origin is left alone.
"""

import itertools
import os
import signal
import time

from _camera import KEY, PORTS, Show, Verdict, begin, checksums, clip, exported, sandbox, together

FAULTS = {7.3: 1.0, 16.5: 2.5}
PICTURES = 650
box = begin()
match = clip(box, "match.flv", 26)
true = checksums(match)


def run(name, how):
    show, port = Show(box, name, "rtmp"), next(PORTS)
    to = f"rtmp://127.0.0.1:{show.input_port}/live/{KEY}"
    box.spawn(f"{name}-send", [box.program, "send", "--input", f"rtmp://127.0.0.1:{port}", "--to", to])
    viewers = [show.watch(f"viewer{n}") for n in range(2)]
    time.sleep(2)
    show.roll()
    encoder, restarts = show.encode("encoder", match, f"-f flv rtmp://127.0.0.1:{port}/live/live"), []
    for at, away in FAULTS.items() if how else ():
        show.until(at)
        left = time.time()
        show.origin.send_signal(how)
        show.origin.wait(10)
        if name == "rebooted":
            os.remove(box.path(f"{name}/clock"))
        show.until(at + away)
        show.start()
        restarts.append((left, time.time()))
    encoder.wait(60)
    time.sleep(8)  # The delay bound.
    played, export = [it.judge(true) for it in viewers], Verdict(exported(show, "all.ts")[0], true)
    stills = [pair for it in viewers for pair in itertools.pairwise(it.times)]
    beyond = [max(b - a for a, b in stills if a < back + 3 and b > left) - (back - left) for left, back in restarts]
    is_wrong = export.numbers != list(range(PICTURES)) or any(
        it.backward or it.spoilt or it.too_old or it.numbers[-1] < PICTURES - 10 for it in played
    )
    has_skipped = any(it.numbers != list(range(it.numbers[0], it.numbers[-1] + 1)) for it in played)
    lines = [f"{name}:", *(f"played {it}" for it in played), f"exported {export}"]
    lines += [f"the longest still was the restart and {it:+.2f} s" for it in beyond]
    return is_wrong or (name != "rebooted" and (has_skipped or max(beyond, default=0) > 1)), "\n  ".join(lines)


HOW = {"steady": None, "killed": signal.SIGKILL, "stopped": signal.SIGTERM, "rebooted": signal.SIGKILL}
control, *triggers = together(*((run, name, how) for name, how in HOW.items()))
print(control[1], *(it[1] for it in triggers), sep="\n")
if control[0]:
    sandbox.failed("the control lost pictures")
sandbox.verdict(any(it[0] for it in triggers), "two restarts behind swarmcast send")
