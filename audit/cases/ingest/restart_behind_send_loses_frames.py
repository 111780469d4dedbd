"""A lone origin that is restarted behind `swarmcast send` costs its viewers and its recording pictures.

It is killed twice, at different places between keyframes, and is away for 1 s and then for 2.5 s.
Nothing may be lost or played twice, and the picture may stand still only for the restart and 1 s.
In the control the origin is left alone.
"""

import itertools
import time

from _camera import KEY, PORTS, Show, Verdict, begin, checksums, clip, exported, sandbox, together

FAULTS = {7.3: 1.0, 16.5: 2.5}
box = begin()
match = clip(box, "match.flv", 26)
true = checksums(match)


def missing(numbers):
    return numbers[-1] - numbers[0] + 1 - len(set(numbers))


def run(name, faults):
    show, port = Show(box, name, "rtmp"), next(PORTS)
    to = f"rtmp://127.0.0.1:{show.input_port}/live/{KEY}"
    box.spawn(f"{name}-send", [box.program, "send", "--input", f"rtmp://127.0.0.1:{port}", "--to", to])
    viewers = [show.watch(f"viewer{n}") for n in range(2)]
    time.sleep(2)
    show.roll()
    encoder, restarts = show.encode("encoder", match, f"-f flv rtmp://127.0.0.1:{port}/live/live"), []
    for at, away in faults.items():
        show.until(at)
        killed = time.time()
        box.stop(show.origin)
        time.sleep(away)
        show.start()
        restarts.append((killed, time.time()))
    encoder.wait(60)
    time.sleep(3)
    played, export = [it.judge(true) for it in viewers], Verdict(exported(show, "all.ts")[0], true)
    stills = [pair for it in viewers for pair in itertools.pairwise(it.times)]
    beyond = [max(b - a for a, b in stills if a < back + 3 and b > killed) - (back - killed) for killed, back in restarts]
    is_wrong = any(missing(it.numbers) or it.backward or it.spoilt or it.too_old or it.numbers[-1] < 625 for it in played)
    is_wrong = is_wrong or export.numbers != list(range(650)) or max(beyond, default=0) > 1
    lines = [f"{name}:", *(f"played {it}" for it in played), f"exported {export}"]
    lines += [f"still for {it:.2f} s beyond the restart" for it in beyond]
    return is_wrong, "\n  ".join(lines)


control, trigger = together((run, "steady", {}), (run, "restarted", FAULTS))
print(control[1], trigger[1], sep="\n")
if control[0]:
    sandbox.failed("the control lost pictures")
sandbox.verdict(trigger[0], "two restarts behind swarmcast send")
