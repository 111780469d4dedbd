"""The encoder's one uplink falls to half its rate, so both origins' feeds are equally late. Both stop signing in favour
of the other, and the replay lacks 20 to 30 s that both received (operating.md, "When the input lags").

Control: the same with --keep-late-encoder.
"""

import os
import time

from _camera import FPS, Link, Verdict, begin, clip, exported, pair, sandbox, together

box = begin()
match = clip(box, "match.flv", 80)


def run(name, *flags):
    first, standby = both = pair(box, name, "rtmp", "--rewind", "1h", *flags)
    links = [Link(it.input_port) for it in both]
    first.watch()
    time.sleep(2)
    first.roll()
    for show, link in zip(both, links, strict=True):
        show.encode("encoder", match, show.target(link.port))
    for second, rate in (6, 0.5 * os.path.getsize(match) / 80), (55, None):
        first.until(second)
        links[0].rate = links[1].rate = rate
    first.until(68)
    logged = Verdict(exported(first, "log.ts", standby.name, "--rendition", "0")[0])
    print(f"{name}: the two logs have {logged}")
    return len(set(range(2 * FPS, 62 * FPS)) - set(logged.numbers)) / FPS


control, fault = together((run, "kept", "--keep-late-encoder"), (run, "default"))
if control > 3:
    sandbox.failed("the control lost video")
sandbox.verdict(fault > 3, f"{fault:.1f} s are in neither log")
