"""Either origin is killed, paused or cut off, and apps with no peers behind nginx lose frames or stand still (P409).

A still is the longest wait between two of an app's writes. In the control there is no fault.
"""

import time
from pathlib import Path

from _hls import BOX, FPS, Feed, Site, clip, failed, frames_in, path, spans, together, verdict

FRAMES = clip(36)
LONGEST_STILL = 0.5


def trial(machine: str, fault: str) -> bool:
    """Returns whether any viewer was disturbed."""
    site = Site(fault + machine)
    site.start("A")
    site.start("B")
    site.nginx()
    link, names = Path(site.data("A"), "link").read_text().strip(), [f"{site.name}-{it}" for it in range(2)]
    homes = [site.machine(f"H{nth}", f"11.{site.n}.{10 + nth}.1").split() for nth in range(2)]
    feed = Feed(FRAMES, site.inputs())
    feed.until(4)
    for name, home in zip(names, homes, strict=True):
        BOX.watch(name, link, "--peers", "none", wrap=home)
    feed.until(16.7)
    outputs = [Path(path(it + ".ts")) for it in names]
    written, stills = [(0, time.time())] * 2, [0.0] * 2
    site.strike(machine, fault)
    while (now := time.time()) < feed.began + 33:
        for nth, output in enumerate(outputs):
            if (size := output.stat().st_size) != written[nth][0]:
                written[nth] = size, now
            stills[nth] = max(stills[nth], now - written[nth][1])
        time.sleep(0.01)
    is_disturbed = False
    for output, still in zip(outputs, stills, strict=True):
        bytes_so_far = output.read_bytes()
        frames = frames_in(bytes_so_far[: len(bytes_so_far) // 188 * 188])
        print(f"{fault} {machine}: {spans(frames)}, still for {still:.2f} s")
        is_whole = bool(frames) and frames == list(range(frames[0], frames[-1] + 1)) and frames[-1] > 25 * FPS
        is_disturbed |= not is_whole or still > LONGEST_STILL
    return is_disturbed


TRIALS = [("A", "none")] + [(machine, fault) for fault in ("kill", "pause", "cut") for machine in "AB"]
control, *faults = together(*(lambda it=it: trial(*it) for it in TRIALS))
if control:
    failed("a viewer was disturbed with no fault")
verdict(any(faults), f"viewers were disturbed at {sum(faults)} of {len(faults)} faults")
