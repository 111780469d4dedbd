"""`export` of two encoders' folders repeats the lag between them within a file, though the folders have no such repeat.

The standby's encoder has 4 s more delay, and the origin is killed at 25 s. In the control they are level.
"""

from _camera import AAC, Verdict, begin, clip, pair, pictures, sandbox, together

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
    played, (file, said) = viewer.judge(), first.export("all.ts", second.name)
    files = [Verdict(pictures(it)) for it in (file, file.replace(".ts", "-2.ts"))]
    print(f"{name}:\n  played {played}\n  exported {[str(it) for it in files]}\n  {said}")
    return sum(it.repeated for it in files), len(set(range(750)).difference(*(it.numbers for it in files)))


control, trigger = together((run, "level", 0), (run, "delayed", 4))
if any(control):
    sandbox.failed("the control is not sound")
sandbox.verdict(any(trigger), f"the export has {trigger[0]} pictures twice in one file, and lacks {trigger[1]}")
