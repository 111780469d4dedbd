"""The main encoder has 6 s more delay than its backup, and drops 0.6 s. At 40 Mbit/s the backup's copy of those is
saved nowhere, though it came well within the 8 s that recording.md gives. Control: 10 Mbit/s."""

import glob

from _camera import AAC, FPS, Show, Verdict, begin, clip, ffmpeg, pictures, sandbox, together

box = begin()
hole = "\"noise=drop='between(pts*tb,12.39,12.99)'\""
for rate in 10, 40:
    coding = f"-c:v libx264 -preset veryfast -pix_fmt yuv420p -g 50 -sc_threshold 0 -b:v {rate}M -maxrate {rate}M"
    match = clip(box, f"{rate}.flv", 25, f"{coding} -bufsize {rate}M -nal-hrd cbr {AAC}")
    ffmpeg(f"-i {match} -t 18 -c copy -bsf:v {hole} -bsf:a {hole} {box.path(f'{rate}-holed.flv')}")


def run(rate: int) -> float:
    show = Show(box, f"r{rate}", "rtmp")
    show.roll()
    show.encode("main", box.path(f"{rate}-holed.flv"))
    sandbox.wait_for(lambda: "An encoder connected" in box.said(show.name), 15)
    show.until(0.5)
    show.encode("backup", box.path(f"{rate}.flv"), show.target(is_backup=True), start=6)
    show.until(17.5)
    show.origin.terminate(), show.origin.wait(20)
    _, said = show.export("all.ts")
    found = Verdict([it for file in sorted(glob.glob(box.path(f"{show.name}-all*"))) for it in pictures(file)])
    print(f"{rate} Mbit/s: {found}\n{said}")
    return len(set(range(16 * FPS)) - set(found.numbers)) / FPS


control, fault = together((run, 10), (run, 40))
if control:
    sandbox.failed("the control lost video")
sandbox.verdict(fault, f"no export has {fault} s that the backup delivered")
