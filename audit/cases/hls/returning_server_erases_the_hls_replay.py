#!/usr/bin/env python3
"""A server that comes back at half-time erases, on both servers, all the HLS that the other made (P251, P266, P406,
P413).

The first server is killed 10 s into a first half of 36 s. It is started again on its own disk once the match has gone
idle, and broadcasts the second half. In the control it is started again before half-time.
"""

import time

from _hls import clip, failed, hls_replay, lacking, rewind, served, spans, together, verdict

clip(60)


def trial(name, is_late):
    site, derby = served(name)
    encoder = site.publish(derby, 0, 36)
    time.sleep(10)
    site.kill("A")
    time.sleep(12)
    if not is_late:
        site.start("A")
    encoder.wait(40)
    time.sleep(52)
    if is_late:
        site.start("A")
    time.sleep(5)
    site.publish(derby, 40, 16).wait(40)
    site.stream("end derby")
    time.sleep(12)
    missing, logged = 0, rewind(site.url["B"] + "/derby")[0]
    for nth, (where, url) in enumerate({"the edge": site.edge, **site.url}.items()):
        frames, _ = hls_replay(url + "/derby/hls/master.m3u8", site.address(nth))
        print(f"{name}: HLS at {where} has {spans(frames)}, and the log has {spans(logged)}")
        missing = max(missing, lacking(frames, 16, 34))
    return missing


control, missing = together(lambda: trial("back-early", False), lambda: trial("back-at-half-time", True))
if control:
    failed("the control's replay is not whole")
verdict(missing, f"the HLS replay lacks {missing:.0f} s of 18 that the standby broadcast")
