#!/usr/bin/env python3
"""A match that is ended some time after its encoder has left has no HLS replay, for good (P251, P267, P519, P531).

The encoder sends 12 s and leaves. The stream goes idle, a viewer opens it, and the operator runs `stream end`.
Every HLS player then gets "501 unsupported", also after a restart. In the control the viewer and the end come at once.
"""

import time

from _hls import BOX, clip, failed, get, hls_replay, lacking, served, spans, together, verdict

clip(12)


def trial(name, wait):
    site, derby = served(name, pair=False)
    site.publish(derby).wait(40)
    time.sleep(wait)
    BOX.watch(name + "-viewer", derby["link"])
    time.sleep(6)
    site.stream("end derby")
    time.sleep(12)
    master, missing = site.edge + "/derby/hls/master.m3u8", 0
    for nth, when in enumerate(["after the end", "after a restart"]):
        if nth:
            site.kill("A")
            site.start("A")
        frames, _ = hls_replay(master, site.address(nth))
        status, body, _ = get(master, site.address(nth))
        print(f"{name}, {when}: the replay has {spans(frames)}; master.m3u8 gives {status} {body[:40]}")
        missing = max(missing, lacking(frames, 2, 10))
    return missing


control, missing = together(lambda: trial("at-once", 0), lambda: trial("a-minute-later", 55))
if control:
    failed("the control has no whole replay")
verdict(missing, f"HLS lacks {missing:.0f} s of the 8 that were checked")
