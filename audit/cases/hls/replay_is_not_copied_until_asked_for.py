#!/usr/bin/env python3
"""A server that returns empty copies no finished match by itself, so losing the other loses the replay (P266, P413).

The first server is replaced by an empty one after the end. The standby is lost 30 s later. In the control somebody
asks the new server for the replay in between.
"""

import shutil
import time

from _hls import clip, failed, get, lacking, rewind, served, spans, together, verdict

clip(14)


def trial(name, is_asked):
    site, derby = served(name)
    site.publish(derby).wait(40)
    site.stream("end derby")
    time.sleep(10)
    site.kill("A")
    shutil.rmtree(site.data("A"))
    site.start("A")
    time.sleep(10)
    is_asked and get(site.url["A"] + "/derby/rewind/lease")
    time.sleep(20)
    site.kill("B")
    frames, lease = rewind(site.url["A"] + "/derby")
    print(f"{name}: the replay has {spans(frames)}; the last lease was {lease.get('status', 200)}")
    return lacking(frames, 2, 12)


control, missing = together(lambda: trial("asked", True), lambda: trial("not-asked", False))
if control:
    failed("the control's replay is not whole")
verdict(missing, f"the replay lacks {missing:.0f} s of the 10 that were checked")
