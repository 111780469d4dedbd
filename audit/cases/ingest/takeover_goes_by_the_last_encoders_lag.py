"""The lag that two origins measured outlives the encoder that it was measured on, so a takeover repeats video (P10,
P143).

Each origin has an encoder, and they are level. At 20 s the standby's is replaced by one with other settings and 5 s
more delay. The origin is killed 35 s after that. In the control, the standby has that second encoder from the start.
"""

from _camera import AAC, H264, begin, clip, pair, sandbox, together

box = begin()
# Each picture has its own amount of grain, by which the origins can line up the sizes of their frames.
GRAIN = ",geq=lum='lum(X\\,Y)+(random(0)-0.5)*40*mod(abs(sin(N*12.9898))*43758.5\\,1)':cb=128:cr=128"
FIXED = "-c:v libx264 -preset veryfast -pix_fmt yuv420p -sc_threshold 0 -bf 0 -g 50"
one, like, unlike = together(
    (lambda: clip(box, "one.flv", 64, f"{FIXED} -qp 30 {AAC}", size="256x96", then=GRAIN),),
    (lambda: clip(box, "like.flv", 24, f"{FIXED} -qp 31 {AAC}", size="256x96", then=GRAIN),),
    (lambda: clip(box, "unlike.flv", 80, f"{H264} -bf 0 -nal-hrd cbr -bufsize 32k {AAC}", size="256x96", then=GRAIN),),
)


def run(name, is_replaced):
    first, second = pair(box, name, "rtmp")
    viewer = first.watch()
    first.roll()
    first.encode("encoder", one)
    if is_replaced:
        earlier = second.encode("earlier", like)
        first.until(20)
        box.stop(earlier)
    start = 20 * is_replaced
    first.until(start + 5)
    second.encode("encoder", unlike, start=start)
    first.until(60)
    box.stop(first.origin)
    first.until(76)
    played = viewer.judge()
    return played, f"{name}: played {played}"


control, trigger = together((run, "from-the-start", False), (run, "replaced", True))
print(control[1], trigger[1], sep="\n")
if control[0].backward or min(max(it[0].numbers, default=0) for it in (control, trigger)) < 1550:
    sandbox.failed("the control repeated pictures, or no standby took over")
sandbox.verdict(trigger[0].backward, f"{trigger[0].repeated} pictures were played twice")
