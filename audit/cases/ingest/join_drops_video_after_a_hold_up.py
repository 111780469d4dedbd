"""Each origin has an encoder. The first origin is paused, or its encoder's link stalls or slows, and that connection
then ends. The standby saves the whole match, but the joined export lacks seconds of it (P132, P411, P419).

By SRT the connection times out by itself in the pause. By RTMP the encoder stops 1.5 s into the pause or stall, and is
restarted. In `slow`, the origin is killed after 12 s of a slow link. Controls: the origin is only killed.
"""

import glob
import os

from _camera import AAC, FPS, H264, Link, Verdict, begin, clip, pair, pause, pictures, runs, sandbox, together

box = begin()
one, two = clip(box, "one.flv", 44), clip(box, "two.flv", 44, f"{H264.replace('veryfast', 'ultrafast')} {AAC}")


def run(kind: str, fault: str) -> float:
    a, b = pair(box, f"{kind}-{fault}", kind)
    link = Link(a.input_port) if kind == "rtmp" else None
    a.encode("first", one, "-t 15.8 " * (kind == "rtmp" and fault != "slow") + a.target(link and link.port))
    sandbox.wait_for(lambda: "An encoder connected" in box.said(a.name), 15)
    a.roll()
    a.until(0.5)  # A join keeps to the folder that began first.
    b.encode("other", two)
    a.until(14.4)
    if fault == "pause":
        pause(a.origin.pid, 8)
    elif fault == "stall":
        link.rate = 0
        a.until(22.4)
        link.rate = None
    else:
        if fault == "slow":
            link.rate = 0.2 * os.path.getsize(one) / 44
            a.until(26)
        box.stop(a.origin)
        a.until(22.3)
        a.start()
    a.until(28)
    a.encode("again", one, start=28)
    a.until(38)
    box.stop(a.origin, b.origin)
    found = {}
    for label, folders in ("b", [b.name]), ("ab", [a.name, b.name]):
        done = box.run("export", *folders, "--output", f"x{a.name}-{label}.ts", text=True)
        files = glob.glob(box.path(f"x{a.name}-{label}[.-]*"))
        found[label] = set(Verdict([it for file in files for it in pictures(file)]).numbers)
    lost = sorted(it for it in found["b"] - found["ab"] if it < 34 * FPS)
    print(f"{kind} {fault}: the standby has [{runs(sorted(found['b']))}]. The join lacks [{runs(lost)}].")
    print(f"  exit {done.returncode}: {done.stderr}")
    return len(lost) / FPS


jobs = [("srt", "kill"), ("rtmp", "kill"), ("srt", "pause"), ("rtmp", "pause"), ("rtmp", "stall"), ("rtmp", "slow")]
lost = together(*[(run, *it) for it in jobs])
if max(lost[:2]) > 0.5:
    sandbox.failed(f"the controls lost {lost[:2]} s")
sandbox.verdict(max(lost) > 0.5, f"seconds that the standby saved and the join lacks: {lost[2:]}")
