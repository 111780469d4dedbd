"""The main encoder feeds the origin. An unlike backup with more delay feeds both origins. The main dies, and while the
origin changes to the backup the standby takes over, and repeats what viewers have seen (P10, P143, P419).

Control: the backup has no more delay than the main.
"""

from _camera import AAC, H264, begin, clip, pair, sandbox, together

box = begin()
one, two = clip(box, "one.flv", 44), clip(box, "two.flv", 44, f"{H264.replace('400k', '360k')} {AAC}")


def run(delay: float, death: float) -> int:
    a, b = pair(box, f"run-{delay}-{death}", "rtmp")
    viewers = [a.watch("swarm"), a.watch("http", "--peers", "none")]
    main = a.encode("main", one)
    sandbox.wait_for(lambda: "An encoder connected" in box.said(a.name), 15)
    a.roll()
    a.until(delay)
    a.encode("backup", two, a.target(is_backup=True))
    a.until(delay + 16)  # The standby has too little to measure its lag by.
    b.encode("backup", two, b.target(is_backup=True), start=16)
    a.until(death)
    box.stop(main)
    a.until(38)
    box.stop(*[it.process for it in viewers], a.origin, b.origin)
    played = [it.judge() for it in viewers]
    print(f"delay {delay}, death at {death}, takeover {'now broadcasting' in box.said(b.name)}:", *played, sep="\n  ")
    return max(it.repeated for it in played)


control, *faults = together((run, 0, 23), *[(run, delay, death) for delay in (2, 3, 4) for death in (24.5, 25, 25.5)])
if control:
    sandbox.failed("the control repeated video")
sandbox.verdict(any(faults), f"pictures that a viewer played twice: {faults}")
