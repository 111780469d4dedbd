"""The link to the first origin falls to 70% of its rate. The standby's feed is sound, but is a second later, so it
takes over only once the first has given up, and viewers miss many seconds.

Control: both origins get the video at the same time.
"""

import os
import time

from _camera import FPS, Link, begin, clip, pair, sandbox, together

box = begin()
match = clip(box, "match.flv", 70)


def run(name, delay):
    first, standby = pair(box, name, "rtmp")
    viewer, link = first.watch(), Link(first.input_port)
    time.sleep(2)
    first.roll()
    first.encode("encoder", match, first.target(link.port))
    first.until(delay)
    standby.encode("encoder", match)
    first.until(12)
    link.rate = 0.7 * os.path.getsize(match) / 70
    first.until(65)
    played = viewer.judge()
    if max(played.numbers) < 55 * FPS:
        sandbox.failed(f"{name}: the standby never took over")
    return len(set(range(10 * FPS, 55 * FPS)) - set(played.numbers)) // FPS


control, fault = together((run, "level", 0), (run, "later", 1))
if control > 6:
    sandbox.failed(f"the control missed {control} s")
sandbox.verdict(fault > 6, f"viewers missed {fault} s")
