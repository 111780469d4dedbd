"""`export` of two encoders' folders repeats the lag between them, though the origins measured it and viewers saw no
repeat.

It names the place, as P132 asks, but the folders have no such repeat. The standby's encoder has 4 s more delay, and the
origin is killed at 25 s. In the control they are level.
"""

from _camera import AAC, Verdict, begin, clip, exported, pair, sandbox, together

box = begin()
GRAIN = ",geq=lum='lum(X\\,Y)+(random(0)-0.5)*40*mod(abs(sin(N*12.9898))*43758.5\\,1)':cb=128:cr=128"
FIXED = "-c:v libx264 -preset veryfast -pix_fmt yuv420p -sc_threshold 0 -bf 0 -g 50"
one, other = (clip(box, f"{qp}.flv", 40, f"{FIXED} -qp {qp} {AAC}", size="256x96", then=GRAIN) for qp in (30, 31))


def run(name, delay):
    first, second = pair(box, name, "rtmp")
    viewer = first.watch()
    first.roll()
    first.encode("encoder", one)
    first.until(delay)
    second.encode("encoder", other)
    first.until(25)
    box.stop(first.origin)
    first.until(37)
    played, (found, said) = viewer.judge(), exported(first, "all.ts", second.name)
    return Verdict(found), f"{name}:\n  played {played}\n  exported {Verdict(found)}\n  {said}"


control, trigger = together((run, "level", 0), (run, "delayed", 4))
print(control[1], trigger[1], sep="\n")
if control[0].repeated > 12 or min(max(it[0].numbers, default=0) for it in (control, trigger)) < 750:
    sandbox.failed("the control is not sound")
sandbox.verdict(trigger[0].repeated > 12, f"the export has {trigger[0].repeated} pictures twice")
