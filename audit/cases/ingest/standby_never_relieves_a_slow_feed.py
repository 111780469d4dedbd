"""The link from the encoder to the first origin falls to 70% of its rate. The standby's feed is sound, but is a second
later, or is from an unlike encoder. It never takes over, and viewers lose the picture (operating.md, "With a standby").

Control: both origins get one encoder's video at the same time.
"""

import os
import time

from _camera import AAC, FPS, H264, Link, begin, clip, pair, sandbox, together

box = begin()
match = clip(box, "match.flv", 80)
unlike = clip(box, "unlike.flv", 80, f"{H264.replace('veryfast', 'ultrafast').replace('400k', '500k')} {AAC}")


def run(name, standbys, delay):
    first, standby = pair(box, name, "rtmp")
    viewer, link = first.watch(), Link(first.input_port)
    time.sleep(2)
    first.roll()
    first.encode("encoder", match, first.target(link.port))
    first.until(delay)
    standby.encode("encoder", standbys)
    first.until(12)
    link.rate = 0.7 * os.path.getsize(match) / 80
    first.until(75)
    played = viewer.judge()
    print(f"{name}: played {played}; the standby took over: {'now broadcasting' in box.said(standby.name)}")
    return round(max(played.numbers) / FPS)


control, *faults = together((run, "level", match, 0), (run, "later", match, 1), (run, "unlike", unlike, 0))
if control < 65:
    sandbox.failed("the control's standby did not take over")
sandbox.verdict(min(faults) < 65, f"after 75 s the last pictures played are of seconds {faults}")
