"""One encoder feeds both origins, and connects again when the first dies. The standby takes it for a second encoder,
and broadcasts nothing for 8 s, where pictures should move within 3 s, as in release 0.5.0.

ffmpeg's tee exits when an output fails, and is started again a second later, at the present. In the control it ignores
the failure, and stays connected.
"""

from _camera import FPS, Verdict, begin, clip, exported, pair, sandbox, together

box = begin()
match = clip(box, "match.flv", 34)


def run(name, on_failure):
    first, second = pair(box, name, "rtmp")
    one, other = (it.target().split()[-1] for it in (first, second))
    viewer = first.watch()
    first.until(2)
    first.roll()
    encoder = first.encode("encoder", match, f"-f tee [f=flv:onfail={on_failure}]{one}|[f=flv]{other}")
    first.until(15)
    box.stop(first.origin)
    first.until(16)
    if on_failure == "abort":
        encoder.wait(5)
        second.encode("again", match, start=16)
    first.until(32)
    played, logged = viewer.judge(), Verdict(exported(second, "log.ts", "--rendition", "0")[0])
    gap = max(b - a for a, b in zip(played.numbers, [*played.numbers[1:], 28 * FPS], strict=True)) / FPS
    return gap, f"{name}:\n  played {played}\n  {viewer.says()}\n  the standby's log has {logged}"


control, trigger = together((run, "stays", "ignore"), (run, "reconnects", "abort"))
print(control[1], trigger[1], sep="\n")
if control[0] > 3:
    sandbox.failed("the control has a long gap")
sandbox.verdict(trigger[0] > 5, f"{trigger[0]:.1f} s are missing, and {control[0]:.1f} s in the control")
